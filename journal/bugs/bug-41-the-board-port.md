# Bug 41: a stranger keeps the board's links down

2027-01-06. In force. Fixed.

**How it showed.** After restarts, links stayed down for 30 s and a receipt took 25 s. Found by a reviewer of the public port.

**The cause.** One address could hold all 256 handshakes of the board's port, and the next caller was refused.

**The fix.** At 128 handshakes, a new call ends the oldest one of whoever holds the most (`board/port/handshakes.rs`). A call counts against its address until it has shown a node's signature, and then against that key.
So one address or one liar pushes out only its own calls, and strangers from many addresses push out no signed one. An honest caller sends its signature without waiting for an answer.

**Tests.** Those in that file, and `tests/cases/timed/bug_41_a_stranger_cannot_keep_links_down.py`, whose slowest receipt now took 0.4 s.

**The cost.** None that we saw. Nothing changes on the wire.
