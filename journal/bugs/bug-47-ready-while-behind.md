# Bug 47: a node says "ready" while it is behind, and restored nodes wait in silence

2027-01-06. In force. Fixed.

The checker of the promises found both halves, and saw each once.

**Ready while behind.** After a cut healed, a node said "ready" for 0.3 s while it was 36 s behind. Any final block told the failure detector that the board was well, however old it was.
Readiness now counts a block from its date, so a node that gets only blocks older than 5 s says that it is catching up. Nothing else rests on that, since the date is the leader's word.
The others' word that the board rests had the same effect, and now counts only when the node has applied their last block.

**Waiting in silence.** If every node is restored before the start, none has the manifest. A node that has lacked an approved round's files for 15 s now logs that, and that `parmix propose` mends it.

**Tests.** `a_node_is_not_ready_until_it_has_the_blocks_that_it_missed_in_a_cut`, `a_node_that_lacks_the_last_block_is_not_taken_for_well_while_the_others_rest`,
and `tests/cases/restores/bug_47_restored_nodes_say_what_they_wait_for.py`.

**The cost.** A node is not ready while every block takes over 5 s to become final.
