# Bug 783: a record that nobody had held up the other copies

2027-01-09. In force.

**How it showed.** A tester of the operator's tools had all bodies remove four of eight votes, and restored a node. It took six minutes to copy 28 kB.

**Cause.** Records are completed one at a time, and one that could not be kept its turn for two minutes or more.

**Fix.** A round that lacks blobs and has got none for ten seconds gives up its turn. It stays in memory and goes on asking, so a slow download loses nothing.

**Test.** `tests/cases/restores/bug_783_…`.

**Cost.** On a very thin link up to four records are fetched at once.
