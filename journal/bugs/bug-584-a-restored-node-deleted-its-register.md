# Bug 584: a node that was restored between rounds deleted the register

2027-01-09. In force.

A tester of a round's life found it.

**How it showed.** Over a week after the first vote's "Approve by", a restored node showed no register, refused to approve it, and said that it was ready. Three such losses, weeks apart, lost a board of five nodes.

**Cause.** A register's proposal carries the time by which it must begin, and not the end of its term. Tidying dropped it a week after that, as it drops a stale round.

**Fix.** No date drops a register. Going by `ends_ms` would have mended the case, but a register holds records after its term too. `join` removed unapproved registers in the same way, and no longer does. The rule that brought a dropped register back for a late round is deleted.
Registers that are past their beginning no longer count among the 64 proposals that a node holds, or a restored node would refuse new votes after a busy year.

**Tests.** `a_node_that_is_restored_between_rounds_can_approve_its_register_at_any_time`, `the_registers_of_past_votes_keep_no_new_one_from_a_restored_node`, and `tests/cases/restores/bug_584_*`.

**Cost.** A restored node fetches the roll of each register that its peers hold, and a register that nobody approved stays until its operator removes it.
One that 0.4.0 has dropped cannot be told from one that was declined. It comes back with the next proposal on it.
