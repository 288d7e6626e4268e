# Bug 810: the lab could not tell starved browsers from servers that lose ballots

2027-01-09. In force.

**Found** in [a review of the port](../review-of-the-port.md), where four runs lost thousands of ballots whose answers lay unread in the browsers' sockets. The hall's and the browsers' tests were then run alone.

**Cause.** The lab measured only when a page sent its ballot, and erred both ways.

- Pages and connections wait in different queues of one thread. So Cast was on time while no socket was read, and the servers were blamed.
- A page sends nothing until servers have told it of the opening. In a flood that took so long that 119 ballots missed the cutoff, and the lab blamed its own host, which was not short of anything.

**Fix.** A task in the connections' queue notes each wait of over 100 ms. A lost ballot is the host's doing if the member's own timer was late, or if such waits add up to a second in the first half of the closing period. Any other loss breaks the promise. A void run still fails a test.

A crowded host shares its cores out by thread, and 500 members had one thread beside the nodes' hundreds. With `--crowded` there is now a process for every ten visits a second, up to one a core. The three tests no longer run alone. Side by side on six cores with six busy loops, on a host with a load of over 100, each passed 20 times running.

**Tests.** `pages_that_get_no_opening_from_the_servers_break_promise_7_and_were_not_held_up` failed before, and `a_run_whose_browsers_press_cast_on_time_and_then_starve_is_void_and_fails_its_test` exited with a broken promise before.
