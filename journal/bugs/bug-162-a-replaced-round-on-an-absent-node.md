# Bug 162: a replaced round stayed on a node that was away

2027-01-06. Replaced by [nothing-between-boards](../nothing-between-boards.md). The bug is fixed. What is called open below was so then.

**How it showed.** A tester of the operators' tools kept a node down while the others replaced a round, and approved the correction there after the opening time. `approve` said that the old round had opened,
and the node ran it alone. A node that was restored from the old round's backup waited for its manifest for good. On both, `/readyz` stayed 503. No ballot was lost.

**Cause.** Only `approve` removed a round that the node had approved, and only if the manifest showed that it was not yet due to open. Neither node could tell by itself that the round had never opened.

**Fix.** A node marks a round as *superseded* when a correction removes it before the opening, and signs that in the news that it gives its peers. A removal by hand or by age gets no such mark, since it may follow the round's end.
A node removes the round too once its own operator has approved the correction, and n − q + T + 1 peers have signed: seven, of eleven nodes. Four of those are honest, so the round's board can never have a quorum.
Silence, a missing manifest and the correction's own progress count for nothing (see bugs [4](bug-04-a-live-round-deleted.md), [109](bug-109-a-correction-after-the-opening.md) and [116](bug-116-a-correction-before-the-opening.md)).
A node whose own blocks announce the round's key never follows its peers, since it may have the last copy of ballots with receipts ([bug 171](bug-171-a-round-that-never-started.md)).
`approve` no longer says that a round has opened when only its time has passed.

**Tests.** `folder/tests/superseded.rs` in the server has both cases, too few peers, one peer's word under another's name, and a round that had opened.
`tests/cases/restores/bug_162_a_replaced_round_leaves_a_restored_node.py` has real nodes. `a_node_whose_blocks_hold_the_key_removes_no_round_on_its_peers_word` has the node with the key, and fails if that guard is taken out.

**Cost.** Rule 2 of spec 3.16 is wider, the news between nodes has one more field, and a removed round's folder has one more empty file. The removal can come 15 s after the approval.

**Still open.** If four to six of eleven nodes approve the correction in time, the old round cannot run, and yet stays on the others until they remove it by hand. `known_issue_162_a_round` shows it.
The same holds for a late node that had seen the round's key, however many approve in time. `known_issue_162_a_late_node` in the guides' tests shows that. It reads that round's blocks again each time it tidies.
No lower number is safe. Three liars and three honest nodes can sign the same, while the liars and the other five hold a round that has opened and taken ballots.
