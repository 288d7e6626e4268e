# Bug 687: restores, one at a time, lost a finished vote's record

2027-01-09. In force.

A tester of the core found it.

**How it showed.** Five nodes were restored on five days, as the guide says. The result was then served by 4, 3, 2, 1 and no nodes, and all were ready.

**Cause.** A restored node hears of a finished round as a proposal, and drops it. That left the mark of the operator's own removal, so replaying the board did not take the round back.

**Fix.** When the board begins a round, the node undoes a removal that was not its operator's, and copies the record. The node's own removal has `key-retired` or the new mark `stale`.
The first fix took every `removed` without `retired` for the node's. A tester showed that 0.4.0 left just that of a decline, so the upgrade undid it.

**Test.** `a_restored_node_takes_back_the_finished_rounds_that_its_operator_has_not_removed`.

**Cost.** A restored node copies every record of its register, also those that its operator had removed on the lost disk. If every body has removed one, the node serves it with no record until its operator removes it again. A tester showed that one absent server then stopped the desk's look-ups, so a client now also takes a round for removed if M − T servers have answered, T + 1 lack it, and too few hold it (`tests/cases/members/bug_601_a_look_up_*`). A node that 0.4.0 has left without a record does not fetch it, since it has replayed that round already: restore it once more. Replaying at the upgrade was rejected, since that could hold up an open vote, and would bring back rounds that were declined and have ended.
