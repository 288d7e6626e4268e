# Bug 639: an aborted round and its rerun looked alike

2027-01-09. In force.

A tester of the results aborted a vote and held it again under the same title. The register's page listed both as "closed", and the audit page offered both in the same words. Of a true receipt from the first, it said that the file may be damaged.

**The cause.** Lists named a round by its title alone. And a receipt that fails in one round was put down to damage only.

**The fix.** The lists, the checker and the audit page add "called off" to such a round, on the word of T + 1 servers. The audit page has verified one record, and may have no network, so it still judges a receipt only in that one.
It now says that the receipt may be for another vote or for one that was called off, and sends the reader to the checker, which [finds its round](bug-625-the-checker-denied-a-counted-ballot.md).

Two rounds with the same title that ended in the same way are numbered under *Other votes*, as "(1/2)" and "(2/2)".

**The tests.** `tests/cases/results/bug_639_*`, and "two votes with one title" in `following.test.ts`. The fix costs nothing.
