# Bug 582: a removed round ran on in a folder that was being deleted

2027-01-09. In force.

A tester of a round's life found it, and the recorded rounds under faults showed it again.

**How it showed.** A round that every body had removed opened, gave receipts, and could not be aborted. A node that had declined a vote had its whole register stop at each extension and at the seal, and blamed its disk. With two such nodes of five the board lost its quorum, and another vote lost timely ballots. A decliner also said `Archived` of a record that it was deleting, so the key was retired with too few copies.

**Cause.** The board begins a round whatever its marks say, and must: a node votes on whole blocks. Tidying deleted the folder every five seconds all the same.

**Fix.** [One function](../the-folder-follows-the-board.md) says what is kept. A removal destroys the secret at once, and the files when the board has ended the round. A live round also holds a lock on its folder, since a board that is behind runs rounds whose end the node has heard of already. A removed round never says `Archived`. Its manifest stays, so its server can still ask for an abort. `retire` says that it has not called the vote off.

Three siblings went with it. An approval that had yet to reach the board was still posted after a removal. A round that the others had begun could not be declined without `--unfinished`. And a removed round's manifest now stays as long as its register, which mends the two finds of bug 601 in which removals and restores stopped a meeting.

**What the first design got wrong.**
- "Delete at the final standing" deleted an abort on every node in the moment that it happened, if all had removed the round. Members with receipts would never learn of it. So an abort takes back a removal that is waiting. At first that was only for a round that had opened, and a tester showed that `status` and `finish` then waited for ever on one that had not.
- A round with a result may never be final, if too few servers keep its record. Its operator could then neither free the disk nor stop serving its comments. So `retire --record` leaves a mark, and with it a removal deletes the blobs and stops the serving at once. The node follows only the chain from then on.

**Tests.** `folder::tests::life`, the cases `tests/cases/meetings/bug_582_*`, and the mutation `running-round-is-deleted`.

**Cost.** A decliner stores and verifies the round like any node until it ends. A removed round that can neither end nor be aborted keeps its disk until the register is removed too. That is so on a lost board, and for a round that loses its secrets when it is too late to abort. The board would need a final standing for a round that is given up. A round whose secrets a majority has destroyed still opens, and somebody must abort it.

## A series that was removed before its first call

The last tester found that our fix stopped a node's register if its body removed a series that was in force, before any vote. Two such bodies stopped the board, and one left a strict vote unable to end.
Only a round had marked a register as begun. A series that the board has approved now does too. The cases are `bug_582_a_removed_series_…` and `bug_591_a_strict_vote_ends_after_…`. The second had held before this fix was merged, and nobody had put it into CI.
