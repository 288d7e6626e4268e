# Bug 73: a torn write gives a late member another member's vote

2027-01-06. In force. Fixed.

**How it showed.** A power cut tore a late member's record between pseudonym and slot. Run again, `add` gave them slot 0. A tester of the disks found it.

**The cause.** The record had no checksum, and `add` did not ask whether the slot was a late one.

**The fix.** Notes have checksums ([bug 01](bug-01-declined-correction.md)), and `add` takes only a late slot of the constituency that it was given.

**Tests.** `a_torn_note_of_a_late_member_takes_nobody_s_vote` failed before the fix, and `a_torn_batch_counts_as_unwritten` tears a batch at every byte. The script
passes once it aims at the new note, which its power cut then tears.

**The cost.** None that we saw.
