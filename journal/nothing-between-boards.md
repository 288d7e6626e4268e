# Nothing is carried between boards

2027-01-08. Replaced by [founding-a-register](founding-a-register.md).

**The problem.** A round's id is its manifest's hash, so a correction begins with an empty board. [Bug 64](bugs/bug-64-correction-undoes-changes.md) mended that by working out what the new
board was owed, from the issuer's notes and from what the nodes kept of the old one. That fix bred bugs 154, 169, 170, 171 and 183. Bugs 162, 182 and 185 came from the other half: two rounds of one
vote, and no consensus on which is in force. Six were still open in 0.3.0, and each open one needed a count of unsigned answers to mean more than it can.

**The rule.** A round gets either letters or a correction. Its roll changes only after the letters. So a replaced round has no change to carry and no code in anybody's hands,
and it does not matter whether it runs. A vote that must be held again is an unrelated round. Its list comes from `issuer export`, and paper ballots bear their round's id, so a second paper is right.

**Who decides between letters and a correction.**

| case | what stops it |
|---|---|
| one folder | `letters.secret`, as before. `--unapproved` counts as letters |
| a copy of the folder, or `--replaces` from another | the federation's folder, which notes either under a lock and refuses the other. `invite` used to ask whether the bodies had turned the correction down, and now refuses |
| the second issuer makes letters first | a correction needs a new roll from the very folder that made the last. That refuses if it has letters, and otherwise notes that it never will |
| only the federation's folder put back | the note in the round's own folder, if that is where it was |
| both folders put back from before the letters | `propose` and `approve` refuse once T+1 servers show a ballot or a change. Before that only the organiser knows, and `propose` asks |

At first the first issuer gave its round up as soon as it wrote the correction's handover. If the second then refused, the round had the second's letters and could get neither the first's nor a correction.
So the second's roll is what decides, and `invite` asks about a handover that has had no answer.

The last row is the limit. Nothing that the nodes hold says that letters exist.

**Options for the nodes.**

- *A notice of the letters, signed by an issuer and kept by a quorum.* It would close the last row. But it is a second consensus beside the board, with marks that a restore loses: the kind of thing that this change deletes.
  When proposals are entries on a lasting board, it is one more entry.
- *Remove the replaced round whenever its correction is approved.* Simplest, but then one wrong approval deletes ballots with receipts.
- *Never remove it.* Safe, but every mended title would leave a round running for weeks.
- *Chosen: remove it while its board must be blank,* which is until five minutes before `deal_by_ms` ([why](a-board-with-a-change-never-begins-again.md)), or if the node never approved it.
  0.3.0 removed it until the opening, when it could hold changes. Later it stays until the operator removes it. While it is unused it counts for neither `/readyz` nor the metrics, and does not stop `join`.
  That replaces the peers' signatures of bug 162, and asks nobody anything.

Shelving went too. It kept the rolls of waiting proposals to eight. Now eight may wait, and 64 may be held in all: corrected ones, and [those whose cutoff has passed](bugs/bug-215-a-restored-node-takes-no-proposal.md).

**The export** takes who has a vote from the verified record, or from the servers, and only names from the folder. An addition's bytes follow from its member, so each name is proved against the board, also one that
another desk added. A slot that it cannot name stops it. A move that was begun with `revoke --to` counts as made, so that an abort between its halves costs no vote. From the servers it looks up the whole roll only if they count more changes than the folder has noted.

**What it costs.** A mistake that is found after the letters takes new letters, as it did, and now also a new export. Between the proposal and the letters, a member is added by editing the list, and the bodies approve again.
A correction with two issuers always takes a trip to the second. A vote whose second issuer has lost its folder begins again as a new one. `issuer.secret` keeps late members' ids, as it did.

**What it deleted.** `history.rs`, `earlier.rs`, `old_boards.rs` and `restore.rs` of the issuer, both `replaced.rs` of the server, the board's scan of stored blocks, four of the client's requests, and about seventy tests of them.
The types of 0.3.0's notes stay in `old_notes.rs`, so that its `issuer.secret` opens.

**Tests.** `corrections.rs` and `reruns.rs` of the guides' tests have a case for each row above. The random model now aborts, exports and holds the vote again, and compares each export with who may vote.
