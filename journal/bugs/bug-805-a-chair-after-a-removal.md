# Bug 805: the chair's screen stopped once the latest vote was removed

2027-01-09. In force.

A tester of the clients had each body remove a meeting's finished vote. The chair's screen then blamed the nodes, and had no form for the next. The fix of bug 601 had reached only the commands.

**The cause.** The screen's state asked for the round's status, also when the register's board said that it was over.

**The fix.** A final standing gives the stage, and the screen leaves out a turnout that it does not know.

**The test.** `tests/cases/meetings/bug_805_a_chair_calls_a_vote_after_the_latest_is_removed.py`. It costs nothing.
