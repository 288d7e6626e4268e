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

**With `--new-register`.** That must work when the old board is gone, so `propose` went ahead, and old nodes that held the result signed. We had thought that only a new format could stop it. But the successor cannot start without those nodes' disks, and each of them knows what it has held. Three things were missing, and none is in the record.

- **A name for the vote.** A proposal's terms name their vote, but a new federation's folder began a new one. A later vote's name now follows from its folder's `vote.id`, which every copy has from `parmix new` on. One that release 0.6.0 has named takes that name from its folder's notes. Our first version had only the notes, and missed a copy from before the first proposal.
- **A memory that needs no board.** A node marks a round `sealed`, and takes that back if it is aborted. The mark outlasts a removal. A folder of 0.6.0 gets its marks when the node next starts.
- **A way for a leaver to learn what waits.** It holds no proposal. So `hand-over` asks the successor's nodes which votes they have approved, and believes T + 1.

`approve` and `hand-over` then refuse a vote that the node has seen sealed on another register. A quorum saw the seal and a quorum must sign, so an honest node is in both.

We did not match votes by title and questions: a body may well ask the same again next year, and a node's refusal cannot be overruled. Nor did we take the override from `--new-register`, since a lost board needs it.

**Cost.** One empty file for each round, one more address in the API, and one more question in `hand-over`. **Tests.** `bug_864_a_vote_gets_no_second_result_though_the_organiser_insists`, and `bug_864_a_folder_from_before_…`.

**What is left.** The same questions in a new folder are a new vote, with a warning: a body may ask again. So is a copy from before the proposal of a vote that release 0.6.0 has named. A backup that is proposed with `--new-register` after a second change of all bodies meets no node that held it.

**The rest of the design, which needs new signed bytes.** A later vote's manifest has that name. A successor's file lists the names of the votes that have been sealed on the line, beside its changes. An old node refuses a list that lacks one that it knows, and the board makes void a round whose name is listed. That makes the three parts above needless.
