# Bug 705: a second series offered the first one's report

2027-01-09. In force.

A tester of the clients held a rehearsal, and then a new series. Under its first vote the console offered the rehearsal's report.

**The cause.** That of [bug 633](bug-633-the-chairs-previous-vote.md). The console also had its own copy of the path `votes/N`, and served whatever was there.

**The fix.** It asks the chair's code, which gives a folder only if that holds a vote of the present series.

**The test.** `tests/cases/results/bug_705_*`. The fix costs nothing.
