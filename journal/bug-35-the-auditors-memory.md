# Bug 35: the auditor needs more than 1 GiB

2027-01-06. In force. Open.

**How it showed.** One liar makes `verify --follow` hold 2,783 MiB in a tiny round. A ranked round of full size took 4,550 MiB with no fault. Found by
a tester of size and duration.

**Cause.** A served result is parsed before it is compared, and that parse buffers everything.

**State.** Not attempted yet. Bytes should be compared first, and rankings parsed without a buffer.

**Test.** `tests/known-issues/bug_35_an_auditor_needs_a_gigabyte.py` is expected to fail.
