# Bug 87: a power cut as a proposal arrived made a sound node count as restored

2027-01-06. In force. Fixed.

A tester of the disks cut the power between the making of `journal/board/mark` and its sync. The node then waited for eight peers, and three absent servers kept the round from opening.

**Cause.** Any file of that name passed for a finished mark, and an empty one means that the journal is lost.

**Fix.** The first mark is written as a draft and renamed.

**Test.** `a_first_mark_that_cannot_be_written_does_not_count_as_a_lost_journal`. The first case, with its fault moved to the draft, now opens the round, both after the cut and after a write without room.

**Cost.** None.
