# Bug 92: a round could not be removed from a full XFS disk

2027-01-06. In force. Fixed.

A tester of the disks followed the guide's advice for a full disk. `retire --remove` ended with "No space left on device", and freed nothing.

**Cause.** The mark of the removal is a new file, and comes before any deletion.

**Fix.** If there is no room for that file, the mark is a second name for `proposal.json`.

**Test.** `a_round_can_be_removed_from_a_disk_that_takes_no_new_file`. Run again on real XFS, the first case removes its round.

**Cost.** None. A file system that has no room even for a name would still refuse.
