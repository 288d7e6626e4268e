# Bug 1368: early work on slow disks

2027-01-10. In force. Fixed.

**Who found it.** A tester of 2.4 million ballots on separate machines.

**How it showed.** At 8,000 ballots a second, on disks of 500 operations and 60 MiB a second, receipts had a p99 of 0.55 s. From the early seal on it was up to 1.4 s.

**Cause.** Each receipt waits for several syncs of the board, and those queued behind large writes. A checkpoint synced 30 MB of inputs at once, and the early work synced its blobs as fast as they came.

**Fix.** While a round takes ballots, large writes reach the disk a piece at a time, and back off when a piece stalls. [The design](../large-writes-at-a-pace.md) has the figures.

**What it costs.** On such a disk the early work takes longer, and what is left of it falls after the cutoff.

**Which test shows it.** `tests/cases/operators/bug_1368_no_large_write_reaches_the_disk_at_once_during_a_vote.py` counts the bytes that each call sends to the disk.

**What is left.** In one run on real disks, receipts in the first 15 s of the vote were slower than before. After the seal, the mix is still bound by such a disk's operations.
