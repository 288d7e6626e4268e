# Bug 1562: a power cut made `known` look damaged

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1383](bug-1383-sound-data-went-with-damaged.md), which caused it. On disks that tear writes, three of eleven sound nodes called the file damaged, and `hand-over` failed there until the node had run.

**Cause.** We took a record for torn only if it ended in a whole sector of zeros. Most records are shorter than a sector, and a disk may also keep a later sector and lose an earlier one.

**Fix.** A sector of zeros anywhere after the last sound record shows a torn write, unless a vote's record follows it, since that is synced.

**Cost.** Damage that zeroes a sector after the last vote's record passes for a power cut. The board's replay mends both.

**Tests.** `a_log_that_has_lost_any_unsynced_sector_is_only_torn`, and `tests/cases/change-of-bodies/bug_1562_*`.
