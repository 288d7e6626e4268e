# Bug 586: the organiser's key alone approved any register

2027-01-09. In force.

A tester of the roles' guards found it.

**How it showed.** During a chair's vote, the organiser uploaded terms with that vote's id which named a successor as its register. Every node approved the successor, and the roll was passed on for good.

**Cause.** A called or restored round is approved and has no proposal. Its folder took any signed terms, and the approval spread to the register that they named.

**Fix.** An approval covers only the register that the round's own file names. Terms are refused if the node holds a file with that id which they do not describe, or knows the id as another kind of thing. The manifest outranks terms that 0.4.0 has stored.
`restore` had the same mistake, and no longer approves a register on bare terms. A restored round that has taken false terms drops them when its file arrives.

**Tests.** `terms_with_a_called_rounds_id_approve_no_register`, `false_terms_for_a_restored_round_approve_no_register_and_give_way_to_the_true_ones`, `tests/cases/change-of-bodies/bug_586_*`, and the mutation `bare-terms-approve-a-register`.

**Cost.** A restored round starts its register only once its manifest has arrived.
