# Bug 54: a stranger fills the uplink and the kernel's memory

2027-01-06. In force. Open.

**How it showed.** One address drew 94 Mbit/s where 32 are allowed, and 100 stalled readers held 153 MiB. Found by a reviewer of the public port.

**Cause.** Some routes have no pace, sockets have no limit on what waits to be sent, and OPTIONS earns credit on the port for blobs.

**State.** Not attempted yet. The pace belongs in the connection, and the listener needs `TCP_NOTSENT_LOWAT`.

**Test.** `tests/known-issues/bug_54_a_reader_holds_little_memory.py` is expected to fail.
