# Bug 774: `letters-by-post/` of 0.4.0 followed no change

2027-01-09. In force.

**How it showed.** A tester of the clients upgraded between a mailing and its printing.

**Cause.** 0.4.0 did not note whom that folder is for.

**Fix.** Without the note, the ids are read from the folder's own mail merge.

**Cost.** None.

**Test.** The case `bug_774_*` removes the note. We also ran it once on a folder that the released 0.4.0 made.
