# Bug 596: commands took a withdrawn round for a live one

2027-01-09. In force.

**How it showed.** Testers of a round's life and of the operator's tools gave the id of a round that a correction had replaced. `status` said "ready", followers waited for ever, and `extend` called a cutoff certain.

**Cause.** A withdrawal is only in the register's chain. The round's own chain just stops, so it is never sealed, and holds any extension.

**Fix.** `office/fate.rs` asks T + 1 servers how the register lists the round. `status`, every follower, `extend` and `abort` end with exit code 1 if it is withdrawn, void, or a correction of a vote that has its result. They name the round in force.
They ask the register and not the round, since a round that was withdrawn before its approval has no status. A follower stops asking once it has seen a ballot.

**Tests.** `tests/cases/proposals/bug_596_a_withdrawn_round_says_so.py` and `tests/cases/closing/bug_596_extend_is_never_certain_of_a_withdrawn_round.py`.

**Cost.** Two more rounds of requests, while a round has no ballot.
