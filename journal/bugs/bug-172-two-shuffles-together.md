# Bug 172: a slow server won back its delay by delivering two shuffles together

2027-01-06. In force. Fixed.

**How it showed.** A developer played `three_neighbours_that_are_always_just_in_time_cost_less_than_twice_the_healthy_time` with 25 seeds and its two speeds. With seed 1, three servers that were three times slower made the round take 2.03 times the healthy time.
That misses the test's bound. It breaks no promise, and the "about double" of [security.md](../../docs/security.md) held.

**The cause.** A duty that waits behind another of the same server is excused that wait, so that a long queue demotes nobody. But the excused time also counted as time saved, and came off the server's total delay.
One of the three delivered two shuffles 0.15 s apart, each over 2 s after it began. The second seemed to have taken 0.15 s, and the total fell from 3.6 s, just under the limit, to 1.4 s.
The honest servers went on calling it for shuffles for another 21 s.

**The fix.** A server wins back only the time by which a duty, counted from the call, was really quicker than is allowed (`scheduler/demotions.rs`). Excused time still adds no delay.

**Test.** `a_slow_server_wins_back_no_delay_by_delivering_two_shuffles_together` plays that seed, which now takes 1.48 times the healthy time. With the fix taken out it fails, at 2.03.
Ten other seeds, the slowest among them, took the same time as before at both speeds, and so did the healthy rounds. The worst is 1.87. Twice the healthy time remains [no guarantee](../one-scheduler.md#left).

**The cost.** An honest server that once fell behind wins that time back more slowly while it has a queue.
