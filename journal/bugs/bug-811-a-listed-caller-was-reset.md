# Bug 811: a member at a listed address was reset in a flood of bundles

2027-01-09. In force.

**Found** by [a test that failed 8 times in 25](../tests-that-failed-by-chance.md) on a crowded host, and was then given an easier workload.

**Cause.** Listed addresses shared the line of members who had tried a few times. That line serves its newest caller, and resets its oldest when it is full or slow. So 330 listed flooders pushed out a listed member, and any unlisted one in that line too, while the kernel's backlog stood empty.

**Fix.** Listed addresses have a line of their own, which is served in order, as a proxy's is. When it fills half the queue, the door leaves further callers in the kernel's backlog. It resets one only when 512 wait there too.
A listed caller that has waited too long among the fresh ones moves to that line.

Ranking listed addresses by their debt would not do. In the first moments of a flood, and after a few looks at the status, the member has as much as the flooders.

**Tests.** `bundles_that_wait_for_their_turn_take_no_permits_from_single_submissions` has its old workload again. On two cores with four busy loops, it failed 2 times in 8 before the fix, and none in 16 after. `listed_callers_are_not_reset_however_long_they_wait_while_the_kernel_can_hold_them` is the steady one.

**Cost.** In a flood from listed addresses, any member can wait behind 512 handshakes.
