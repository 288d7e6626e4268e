# Bug 54: a stranger filled the uplink and the kernel's memory

2027-01-06. In force. Fixed.

**How it showed.** One address drew 94 Mbit/s where 32 are allowed, and 100 stalled readers held 153 MiB. On the port for blobs, OPTIONS earned credit. A reviewer of the public port found it.

**The cause.** Some routes, empty answers and everything after the seal had no pace. Sockets had no limit on what waits to be sent. The layer that answers OPTIONS was on both ports.

**The fix.** Each of a stranger's reads pays for its head before it is handled, on every route. Its body is paced too, unless it is part of the record or has a rate of its own. Those are
paced while a round is open, and all but blobs, which have their own rule, during the mix. Listeners set `TCP_NOTSENT_LOWAT`, and a stalled connection is reset when it is dropped.

**Tests.** `tests/cases/public-port/bug_54_a_reader_holds_little_memory.py` and `tests/cases/public-port/bug_54_no_request_is_free.py` failed before the fix. `http/crowd.rs` has unit tests of the rates. The reviewer's four scripts pass:
the floods drew 10 and 35 Mbit/s, and a stalled reader held 67 KiB. Bytes that were sent and never acknowledged are not limited by this. The link's rate bounds them, for the minute that a write may stall.

**The cost.** During the mix, strangers get the roll, the blocks and the answers at `readers_mbit_s` from each node, so an unlisted auditor who is behind catches up later. Statuses and other small
answers share that rate at all times. Addresses in `bundles_from` are exempt, as before.
