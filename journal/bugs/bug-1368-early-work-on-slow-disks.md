# Bug 1368: early work on slow disks

2027-01-10. In force. Open.

**Who found it.** A tester of 2.4 million ballots on separate machines.

**How it shows.** On slow disks, the early mixing of a large vote delays receipts past a second.

With 500 operations a second, p99 rose from 0.65 to 1.4 s.

**Cause.** We guess that blobs and the board compete for the disk.

**Left to try.** Let early work yield the disk to intake.

**No test shows it.** It was seen once, and only a benchmark can show it.
