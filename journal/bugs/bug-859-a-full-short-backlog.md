# Bug 859: a full backlog of held callers was reported late, or never

2027-01-09. In force.

**Found** by reading, as a [lead](../testing-the-third-fixes.md#leads). We showed it on a door with real sockets, and not on whole nodes.

**Cause.** To spare listed callers a reset, the door leaves up to 512 in the kernel's backlog. For 5 s after an overload that has room for 128, so the kernel drops the rest.
The door learnt of that only once it had accepted 128 in a row. If the backlog had grown again by then, it compared with 4,096, and never did. It takes listed callers who half fill the queue, and unless they also wait 250 ms the server could give its word.

**Fix.** The door counts those who still wait together with those whom it has accepted in a row. It read both numbers from the socket already.

We did not lower the 512. A dropped first packet is what a short backlog is for, and it costs no ballot once the server knows. A lower limit would reset a gateway's callers in every overload.

**Test.** `a_short_backlog_that_is_full_of_held_callers_is_reported_before_it_grows_again`.

**Cost.** None that we know of. The same callers are counted, sooner.
