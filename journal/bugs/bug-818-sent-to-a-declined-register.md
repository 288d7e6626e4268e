# Bug 818: a restored node was told to approve a register that all had declined

2027-01-09. Replaced by [membership runs a board](../membership-runs-a-board.md).

**How it showed.** A tester of the operator's tools did as `/readyz` said, and the node was never ready again.

**Cause.** Our fix of [bug 781](bug-781-ready-without-its-board.md) took every proposed register with no journal for one that the node had run.

**Fix.** News names what its author stays out of: each round that it removed unapproved, and each unapproved register whose journal it has. A restored node has no such journal, so several restores do not hide a live board from each other. Whatever T + 1 servers stay out of is marked `shunned`, and neither `/readyz` nor `preflight` asks for it.

**Test.** `tests/cases/restores/bug_818_*`.

**Cost.** T liars and one honest server that stays out can hide a live register from a restored node's readiness.

**A regression.** A tester had T + 1 servers remove a register that had run. It counted as declined, so restores in turn lost the last copies of its record. A removed register no longer counts. Asking whether it was approved did not do, since a removal takes that mark too.
