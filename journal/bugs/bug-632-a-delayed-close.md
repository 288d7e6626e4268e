# Bug 632: a delayed close closed the next vote

2027-01-09. In force.

A tester of the members' pages held up the chair's press on *Close the vote*, while a spare machine closed that vote and called another. The request then cut the new vote to seconds.

**The cause.** The request named no vote.

**The fix.** It carries the id of the round on the screen. `parmix chair close` takes a vote's number too. Without one it means the latest, as before, and keeps to the vote that it found first.

**The test.** `tests/cases/meetings/bug_632_*`. The fix costs nothing.
