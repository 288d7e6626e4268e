# Bug 594: a later vote was counted twice if its folder came from a backup

2027-01-09. In force.

**How it showed.** A tester of the operator's tools put back a later vote's folder from before its first proposal, and proposed again. Both rounds took the same member's ballot.

**Cause.** Such a copy is matched to its vote by the issuer's key, and a later vote's folder has none.

**Fix.** `parmix new --after` writes a random public key into `vote.id`, and the federation's notes hold it where they hold an issuer's. So no stored format changes.

**Test.** `a_backup_of_a_later_votes_folder_proposes_a_correction`.

**Cost.** A folder that is copied as a pattern for another vote is taken for a correction. The review says so.

**What is left.** A folder that 0.4.0 made has no such file, so its backup from before the first proposal still needs `--replaces`. So does one that is put back together with an equally old federation's folder.

So a folder that knows of no proposal of its own now asks the board for a round with the same title and questions. `propose` refuses if one is approved for the same time, and names `--replaces`. It only warns of any other, since a body may well ask its question again. `tests/cases/proposals/bug_594_a_backup_with_no_vote_id_…` shows that. A copy whose wording was changed cannot be told from a new vote.

That check first missed proposals that wait, and the boards before a change of bodies. It now warns of both (`tests/cases/change-of-bodies/bug_594_a_vote_that_waits_…`). It refuses neither: a board never hears that a proposal is declined, and a vote on an earlier board is over.
So the bodies can still approve two such proposals, if the organiser says yes to the warning.

A proposal that no server has approved is on no board, and is not seen. The case failed once while it waited only for the id, which a node's status also names before the board lists it. It now waits for the title. That cause was read, and a probe did not show it.
