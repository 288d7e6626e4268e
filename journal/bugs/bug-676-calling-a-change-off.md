# Bug 676: a change of bodies could not be called off

2027-01-09. In force.

**How it showed.** A tester of the operator's tools stopped two newcomers, and followed "Calling it off". `propose` said that too few nodes tell what became of the earlier proposal.

**Cause.** It asked the successor's servers, which were gone.

**Fix.** If the old board says that it has not passed the roll to that successor, the successor has never started, and nobody else is asked. Should the roll pass after all, the old board withdraws the new proposal, so the vote still has one result.

**Test.** `tests/cases/change-of-bodies/bug_676_a_change_of_bodies_can_be_called_off.py`.

**Cost.** None.

`propose` also says now when a successor still waits for the roll, who can run `hand-over`, and which old servers cannot agree since they were restored. Before, it said only that every body had approved.

**A removed series blocked `join`,** the same tester found. A server keeps prekeys for as long as the board calls a series approved, and `join` refused while any were left. It now destroys them unless a series is still approved on that node.
`tests/cases/meetings/bug_676_a_removed_series_does_not_block_join.py` shows it.
