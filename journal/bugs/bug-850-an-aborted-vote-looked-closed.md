# Bug 850: the console's turnout called an aborted vote closed

2027-01-09. In force.

**Found** by a tester of the clients, from reading. The screen took every stage after intake for a close. It now says that the vote was aborted, and that no ballot counts.

**Test.** The case in `tests/cases`.
