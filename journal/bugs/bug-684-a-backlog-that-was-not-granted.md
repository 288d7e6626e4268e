# Bug 684: servers gave their word while the kernel dropped callers

2027-01-09. In force.

**How it showed.** A tester of the main job set `net.core.somaxconn` to 1 and stalled the ports across the close. The kernel dropped 15,000 packets, the board sealed on time, and up to 22 of 600 members got no receipt.

**Cause.** The door knows that the backlog was full when it accepts that many callers in a row. It compared with the 4,096 that it had asked for. Linux grants less with no error.

**Fix.** It reads the granted length from the socket. We did not use the listener's own count of drops, which by our reading a stranger can raise with stray packets.

**Tests.** `the_backlog_is_full_at_what_the_kernel_has_granted` is the steady one. The door first kept a copy of the length, and only the tester's case tested where it read that. Now it asks the socket at each comparison, so the unit test covers all of the fix.
That case rests on a race, and plays eight rounds in six minutes.

**Cost.** One system call for each turn of the door.
