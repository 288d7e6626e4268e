# Bug 689: a server without a mirror never fetched what it had signed for

2027-01-09. In force.

**How it showed.** A tester of the core deleted a finished round's `data` on a server with `mirror = false`. Its status said for ever that it was fetching its blobs.

**Cause.** Only the mixer asked for owed blobs, and a finished round has none. Nor has a server that has lost its secret, or was retired by hand.

**Fix.** `fetch_owed` asks for them whenever the server has no worker. A finished round is complete only once none is owed ([688](bug-688-in-a-meeting-a-restored-node-copies.md)).

**Test.** `tests/cases/records/bug_689_…`.

**Cost.** One look through the record a second, while such a round is in memory.
