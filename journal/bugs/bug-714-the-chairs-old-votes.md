# Bug 714: after a change of bodies the chair could not show an earlier vote

2027-01-09. In force.

A tester of the operator's tools ran `chair result 1` once the old board had lost its quorum. It waited for ever, though `votes/1` held the record.

**The cause.** It always asked that board which round has the number.

**The fix.** If the board does not answer, a vote that is named by its number and has a result in its folder is verified from there. A tester of that fix left the number out, and it still waited. So the chair now also takes the list of a stopped board that has a successor. The desk's half of this bug has another cause.

**The test.** `tests/cases/change-of-bodies/bug_714_chair_*`. The fix costs nothing.
