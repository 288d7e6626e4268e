# Bug 720: a server that missed the end of a series could never join the new federation

2027-01-09. In force.

**How it showed.** A tester of the core kept a server down while a series ended and the bodies changed. `join` then refused for good.

**Cause.** `join` took prekeys for a series under way, and the node destroyed them only once it had a quorum, which the old board never had again.

**Fix.** A handover is final, so the node destroys them as soon as it sees one. `join` also destroys them itself if no series on that register is still approved here. That is the way out where the roll was not handed over, and it mends the removed series of bug 676.

**Tests.** `tests/cases/change-of-bodies/bug_720_…` and `bug_676_a_removed_series_does_not_block_join.py`.

**Cost.** None.
