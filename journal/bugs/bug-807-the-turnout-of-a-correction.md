# Bug 807: the console asked for the turnout of a correction that nobody had approved

2027-01-09. In force.

A tester of the clients left a correction unapproved. The old round opened, and the console showed no turnout and blamed the nodes.

**The cause.** The turnout took the folder's round, which is the last that was proposed. **The fix** takes the round in force, as withdrawals do. It costs one more question to the servers.

**The test.** `tests/cases/results/bug_807_the_turnout_is_of_the_round_in_force.py`.
