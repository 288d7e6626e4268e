# Bug 270: a server whose port stood still said that it was well

2027-01-08. In force. Fixed.

**How it showed.** On eleven real nodes we stopped only the `port intake` threads, with ptrace, from a second before the close until a second after the cutoff. Nobody lied.
The board rested, heartbeats flowed, the servers gave their word, and the seal left out 50 of the 101 ballots that were cast by the close.
A disk that hangs under the roll, or a port's core that another program takes, could do the same.

**The cause.** The port told the core of each caller that it dropped or kept waiting, and silence meant that all was well. But the door measures waits on the very threads that had stopped, and only from
the moment that it accepts a caller. Those in the kernel's backlog were nobody's trouble.

A bundle had the same gap, which we found by reading and did not reproduce. Until its turn to be checked it is in no pool, and its wait was not reported.

**The fix.** A wait is reported while it lasts, by something that is not waiting (`net/waits.rs`). The node's main threads hand the port's an empty task four times a second. If that or a bundle has had no turn for a second,
the server is busy from when the wait began. The same round then moved its cutoff by three periods and lost nothing.

We chose a second, which is what a pause of the whole node gets, and not the 250 ms of a caller's wait. The probe runs when no member is there, and a crowded host should not extend a vote for that. We did not measure the shorter limit.

**Tests.** `threads_that_stand_still_are_reported_while_they_do_and_those_that_run_are_not`, and `stalled-port-unnoticed.patch`. `bug_270_a_port_that_stands_still_extends_the_cutoff` stops the threads on real nodes. No test covers the line that reports a bundle.
