# Bug 684: servers gave their word while the kernel dropped callers

2027-01-09. In force.

**How it showed.** A tester of the main job set `net.core.somaxconn` to 1 and stalled the ports across the close. The kernel dropped 15,000 packets, the board sealed on time, and up to 22 of 600 members got no receipt.

**Cause.** The door knows that the backlog was full when it accepts that many callers in a row. It compared with the 4,096 that it had asked for. Linux grants less with no error.

**Fix.** It reads the granted length from the socket. We did not use the listener's own count of drops, which by our reading a stranger can raise with stray packets.

**Tests.** `the_backlog_is_full_at_what_the_kernel_has_granted` is the steady one. The tester's case rests on a race, so it plays eight rounds, in six minutes. We cut that to one, and put it back when a reader found that nothing else tests where the door reads the length.

**Cost.** None with the usual settings.
