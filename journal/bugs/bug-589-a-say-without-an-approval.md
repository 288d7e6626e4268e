# Bug 589: a body that had not approved a round could not abort or extend it

2027-01-09. In force.

**How it showed.** A tester of a round's life had one body decline a vote. Three of four servers then wanted it aborted, and the decliner's command said "no round here is at that step".

**Cause.** The commands looked only among approved and retired rounds, though a statement needs just the manifest and the node's key.

**Fix.** `abort`, `give-up` and `extend` take any round whose manifest is here. Without `--round` they assume only one that was approved here or has begun, and ask if several are under way.
`end-series` takes a declined series too, and sends the request to the servers itself, since a body that has approved nothing on a register does not run it.

**Tests.** `a_body_that_has_not_approved_a_round_or_has_declined_it_can_extend_and_abort_it`, and `a_body_that_declined_a_series_helps_to_end_it_and_a_late_approval_keeps_its_correction`.

**Cost.** None.

**A node outside the board.** A tester found that a node which does not run the register passed no consent on, which matters if every node was down. It now posts the consent to the round's nodes every five seconds, until that cutoff.
`tests/cases/operators/bug_589_a_node_outside_the_board_passes_its_consent_on.py` shows it.
