# Bug 41: a stranger keeps the board's links down

2027-01-06. In force. Open.

**How it showed.** After restarts, links stayed down for 30 s and a receipt took 25 s. Found by a reviewer of the public port.

**Cause.** One address can hold all 256 handshakes of the board's port, and the next caller is refused.

**State.** Not attempted yet. The oldest unsigned handshake should give way, and signed ones be bounded for each key.

**Test.** `tests/known-issues/timed/bug_41_a_stranger_cannot_keep_links_down.py` is expected to fail.
