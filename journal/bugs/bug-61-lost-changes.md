# Bug 61: journals lost before the opening undo confirmed changes to the roll

2027-01-06. Replaced by [a-board-with-a-change-never-begins-again](../a-board-with-a-change-never-begins-again.md). The bug is fixed. What is called open below was so then.

**How it showed.** The threat model admits it, and a reviewer of the journal listed it. We revoked a member before the opening, and deleted every node's journal and
data. The nodes began the board again, and `look-up` no longer showed the revocation. Nothing said so.

**The cause.** Before the opening, nodes that all answer and show no certificate take the round for one that never began. It takes eight of eleven that lie or have lost their journals.

**The fix.** The issuer keeps each change that had a receipt, reissues too. `invite`, and every `parmix issuer` command but `drop` and `second`, looks the first and the last of them
up. If the board lacks either, it sends them all again and says so (`cli/issuer/restore.rs`). It names any that the board no longer takes, as when the member has voted. `finish`
compares all of them with the verified record, names those that it lacks, and exits with 3.

Two faults in that repair have their own entries: a look-up could be [behind the change that had just been put back](bug-137-a-look-up-behind-a-receipt.md), which failed a test in CI, and
a change [was tried only once](bug-149-a-lost-change-tried-once.md).

**What remains has no fix.** A void code works from the opening until its issuer next runs a command. Take two histories. In one, a quorum of eight stores a revocation while the other three are away,
and the eight then lie or lose their disks. In the other, the same happens to the same nodes, and nothing was revoked. Afterwards every honest node holds the same bytes in both, and the member has the same letter.
The ballot must be refused in the first and counted in the second, and only the issuer can tell them apart. If even one honest node has a certificate, the board does not begin again
(`restored_nodes_never_begin_a_second_board`).

So each way out needs the issuer, and we weighed three:

- A second copy on each node goes with the same disk. It would pass the test, which deletes two folders, and help nobody who restores a machine.
- Nodes that begin a board again could take no ballot until each issuer has signed that its changes are back. Every round whose nodes were restored before its first start would then wait for them too, and one of two issuers could keep it shut.
  Such a round must open (`a_round_opens_although_every_node_was_restored_from_backup_before_its_first_start`).
- A command that watches the board all the time is the issuer's next command, run sooner.

The operator's guide says to ask each issuer for `invite`. A change from another copy of the folder is put back only by that copy.

**`finish` knows only its own folder's changes,** since no other copy of a lost one exists. With two issuers it now says that the other must run it too. It exits with 3 for as long as the record lacks a confirmed
change, which after the seal is for good. That is true, so it stays. It now says so, and that the result's files are complete and the scrutineer must decide.

**Tests.** `a_revocation_outlasts_the_loss_of_every_journal_before_the_opening`, `invite_puts_every_kind_of_change_back_on_a_board_that_began_again` and
`finish_names_a_confirmed_change_that_the_record_lacks` fail without the fix. So does `finish_sends_the_organiser_to_the_second_issuer_whose_lost_change_it_cannot_see`.
`known_issue_61_a_revocation_outlasts_the_loss_of_every_journal_without_its_issuer` is expected to fail.

**The cost.** Two more look-ups for each command, which add a quarter to its patience while the servers are out of reach, and about 110 bytes in `issuer.secret` for each change.
