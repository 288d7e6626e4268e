# Bug 867: restores in turn stranded a successor that waited for its roll

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md). The bug is fixed. What is called open below was so then.

**How it showed.** Testers of the core and of the operator's tools both found it. One restored five of eleven nodes, each once `/readyz` passed on the last, between a change of bodies' proposal and its last approvals. The roll then passed to a board that could never start.

**Cause.** A restored node rejoins only on a running board, and a successor's [never begins again](bug-711-after-a-change-of-bodies-the-desk.md). `/readyz` left out a successor that does not run yet, so the losses added up unseen.

**Fix.** A node with no journal for an approved successor is unready until the roll has passed and it has rejoined, and `parmix_has_losses` says so. That covers a node that had no key in the proposal too.

**Test.** `tests/cases/change-of-bodies/bug_867_*`, which failed before.

**Not done.** The old servers still count such a node as ready to run the successor, so five journals that are lost at once lose the roll, as they lose any board. Counting only nodes with journals would keep the roll where it is. But it would also hold up a change with four restored, and nothing would then found a new successor.

**So P28 stays broken for a successor,** since it lets any number be restored before a board has run. The fix only stops an operator who follows the guide. We first wrote that as an exception to the promise, and a reader caught it. No expected failure shows it.
