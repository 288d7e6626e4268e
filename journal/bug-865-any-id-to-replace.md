# Bug 865: with the old board gone, `--replaces` took any id

2027-01-09. In force.

**Found** by a tester of the repairs. An id with one wrong digit was "held again", with no warning, and a member with a paper ballot voted online too.

**Cause.** The last repair of bug 840 counted a board's silence as "it has that round". A successor takes any id, and finds no marks under a wrong one.

**Fix.** For a silent board, the id must be one that the folder with the roll has proposed on that very register. The review then warns that nobody could confirm that it has no result.

**Test.** `mended/bug_865_*`.

**Cost.** With the old board gone, a later vote can be held again only from its own folder.
