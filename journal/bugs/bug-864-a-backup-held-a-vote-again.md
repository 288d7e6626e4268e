# Bug 864: after a change of bodies, a backup gave a vote a second result

2027-01-09. In force. Since [version 5](../changing-bodies-in-the-office.md), no vote crosses registers.

**Found** by a tester of the core. A later vote was corrected and held. The bodies changed, and the vote's folder came from a backup of before the correction. `propose` and every `approve` took it as a rerun, and it was counted.

**Cause.** Each guard asked how the folder's own round stood, which was withdrawn. Only `--replaces` asked about all the rounds of its vote.

**Fix.** `Board::refuse_if_vote_was_held` asks about the whole vote. `propose` calls it for the folder's round and for every rerun, and `approve` for a rerun at a body that has the old register. If no earlier board can say, `propose` warns.

**Test.** `tests/cases/change-of-bodies/bug_864_*`. It ends at `propose`, so no test reaches the check in `approve`.

**Cost.** One more question to each earlier board.

**A tester of the fix** aborted a vote on one register, held it on the next, and gave a third the first round's id. We had seen that hole, and wrongly thought that a status does not say what an ended round followed.
A round that follows the id now counts as of its vote, and the proposal's own board is asked too (`mended/bug_864_two_changes_…`).

We then noted, by reading, that a rerun might follow another round of the vote than the one that is named. The same tester showed it: a second result after one change of bodies.
`propose` now walks the boards from the oldest, and asks each about every round that those before it had of the vote (`mended/bug_864_a_corrected_…`).

**What is left.** `approve` asks only the board before. A board that is gone breaks the chain, and `propose` then warns only if no board knows the vote.
A successor cannot refuse by itself, since a handover does not say which votes have a result.
