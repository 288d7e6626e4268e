# Bug 585: the organiser's key alone destroyed an open round's secrets

2027-01-09. In force.

A tester of a round's life found it.

**How it showed.** The organiser proposed an open round's id on another register that the nodes ran, and withdrew it there. Every server destroyed its secret, and refused its backup.

**Cause.** A node followed each final standing of each board, and never asked whose round it was. A board lists any id that the organiser signs.

**Fix.** `end_round` acts only if the manifest with that id names this register. The proposal would not do, since the organiser can forge that ([bug 586](bug-586-terms-were-believed.md)). So a node never tells its peers of a retired key on bare terms either. Where a stored board lists an id twice, only the last entry counts.

**Tests.** `only_the_register_that_a_manifest_names_can_end_its_round`, `tests/cases/operators/bug_585_*`, and the mutation `any-board-ends-a-round`.

**Cost.** A node that never got a withdrawn round's manifest keeps that one-time key until T + 1 servers tell it of the end, or its operator removes it.
