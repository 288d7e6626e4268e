# Bug 47: a node says "ready" while it is behind, and restored nodes wait in silence

2027-01-06. In force. Open.

The checker of the promises found both, and saw each once.

- After a cut healed, a node said "ready" for 0.3 s while it was 36 s behind. Any final block tells the failure detector that the board is well, however old that block is.
  `known_issue_47_a_node_is_not_ready_until_it_has_the_blocks_that_it_missed_in_a_cut` shows it.
- If every node is restored before the start, none has the manifest, and no log says so. `parmix propose`, run again, mends that. `tests/known-issues/bug_47_restored_nodes_say_what_they_wait_for.py` shows it.

No fix has been tried.
