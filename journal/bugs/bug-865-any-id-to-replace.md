# Bug 865: with the old board gone, `--replaces` took any id

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md).

**Found** by a tester of the repairs. An id with one wrong digit was "held again", with no warning, and a member with a paper ballot voted online too.

**Cause.** The last repair of bug 840 counted a board's silence as "it has that round". A successor takes any id, and finds no marks under a wrong one.

**Fix.** For a silent board, the id must be noted for that very register: in this folder, the folder with the roll, or the first federation's. The review then warns that nobody could confirm that it has no result.

**Test.** `mended/bug_865_*`.

**A regression,** from a tester of the fix. At first only the folder with the roll counted, and a later vote's own folder waited for the silent board for ever. So such a vote had no rerun with its marks. Its own folder now goes on if `--replaces` names its round.

**Cost.** With the old board gone, a vote of a second or later federation can be held again only from its own folder.
