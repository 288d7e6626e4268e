# Bug 643: closing an announced vote hung, and blamed the nodes

2027-01-09. In force.

A tester of the members' pages closed a vote during its announcement. After 20 s the command said that no node had answered.

**The cause.** The board takes a close only for an open round, and says "try again" until then. The command never looked at the standing.

**The fix.** It says at once that the vote has not opened, and when that is due. If the opening is due already, it waits up to 15 s for it. The console offers the button only for an open vote.
The chair gets no power to take a vote back.

**The test.** `tests/cases/operators/bug_643_*`. The fix costs nothing.
