# Bug 733: a candidate could not withdraw while a correction waited

2027-01-09. In force.

**How it showed.** A reader of the code suspected it. `parmix withdraw` got no answer, and the candidate stayed in the round in force.

**Cause.** It took the folder's manifest, which is what was proposed last.

**Fix.** It asks the board which round of the vote is in force, and finds the candidate in that one's ballot. The board then voids a correction that still names them.

**Test.** `tests/cases/proposals/bug_733_*`.

**Cost.** None.
