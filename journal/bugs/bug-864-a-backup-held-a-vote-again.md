# Bug 864: after a change of bodies, a backup gave a vote a second result

2027-01-10. In force. Fixed in part. Since [version 5](../changing-bodies-in-the-office.md), no vote crosses registers.

**Found** by a tester of the core. A later vote was corrected and held. The bodies changed, and the vote's folder came from a backup of before the correction. `propose` and every `approve` took it as a rerun, and it was counted.

**Cause.** Each guard asked how the folder's own round stood, which was withdrawn. Only `--replaces` asked about all the rounds of its vote.

**Fix.** `Board::refuse_if_vote_was_held` asks about the whole vote. `propose` calls it for the folder's round and for every rerun, and `approve` for a rerun at a body that has the old register. If no earlier board can say, `propose` warns.

**Test.** `tests/cases/change-of-bodies/bug_864_*`. It ends at `propose`, so no test reaches the check in `approve`.

**Cost.** One more question to each earlier board.

**A tester of the fix** aborted a vote on one register, held it on the next, and gave a third the first round's id. We had seen that hole, and wrongly thought that a status does not say what an ended round followed.
A round that follows the id now counts as of its vote, and the proposal's own board is asked too (`mended/bug_864_two_changes_…`).

We then noted, by reading, that a rerun might follow another round of the vote than the one that is named. The same tester showed it: a second result after one change of bodies.
`propose` now walks the boards from the oldest, and asks each about every round that those before it had of the vote (`mended/bug_864_a_corrected_…`).

**With the old board gone.** A tester of suspected losses stopped three old nodes of five, and proposed a vote from a backup of its folder. It got a second result, with only a warning: silence counted as "not held".
`propose` now needs all but T old servers to say that the folder's round was not sealed, and refuses without them. Servers that have not caught up count, since a lost board's never do (`bug_864_a_vote_gets_no_second_result_…`).

**What is left.** `--new-register` goes ahead with a warning, since it must work when the old nodes are gone for good (`tests/known-issues/bug_864_*`). So does a folder from before the vote was proposed. `approve` asks only the board before.
A successor cannot refuse by itself, since a handover does not say which votes have a result.
