# Bug 692: a vote that opened late could not be closed

2027-01-09. In force.

A tester of the core paused two nodes across an announced opening. The chair's close was then refused, with advice to check a clock that was right.

**The cause.** The command guessed the opening as its date plus 5 s. The board counts the least window from the real one.

**The fix.** The command takes the time from the opening's certified receipt.

**The test.** `tests/cases/operators/bug_692_*`. The fix costs one request.
