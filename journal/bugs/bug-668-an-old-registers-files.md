# Bug 668: an old register's files were never fetched again

2027-01-09. In force.

**How it showed.** After a change of bodies, a tester of the operator's tools deleted the old `register.json`, as the guide says. The node never served those records again.

**Cause.** The file and the roll came only with a proposal, which must be of the present federation.

**Fix.** A register that is approved here needs no proposal: its id proves its file, and the file proves the roll. The node asks each peer for both at `/old-registers/ID`.

**Test.** `tests/cases/change-of-bodies/bug_668_…`.

**Cost.** One more route between nodes. Bodies that have left are not asked.
