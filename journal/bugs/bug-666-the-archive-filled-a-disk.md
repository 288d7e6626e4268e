# Bug 666: one request for `record.tar` filled a node's disk

2027-01-09. In force.

**How it showed.** A tester of the operator's tools asked a witness with a small disk for the archive. It answered 200, fetched blobs until no byte was free, and broke off.

**Cause.** Bug 440's check of the room was in a wrapper, and the archive called the function beneath it.

**Fix.** That function is now private. The archive answers 503 unless there is room for all that it lacks, and checks again at each blob, since a download may take hours.

**Test.** `tests/cases/records/bug_440_a_copy_of_the_record_never_fills_a_disk.py` asks for the archive before and after the disk has room.

**Cost.** None.
