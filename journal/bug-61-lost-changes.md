# Bug 61: journals lost before the opening undo confirmed changes to the roll

2027-01-06. In force. Fixed, but for the time until the issuer's next command.

**How it showed.** The threat model admits it, and a reviewer of the journal listed it. We revoked a member before the opening, and deleted every node's journal and
data. The nodes began the board again, and `look-up` no longer showed the revocation. Nothing said so.

**The cause.** Before the opening, nodes that all answer and show no certificate take the round for one that never began. It takes eight of eleven that lie or have lost their journals.

**The fix.** The issuer keeps each change that had a receipt, reissues too. `invite`, and every `parmix issuer` command but `drop` and `second`, looks the first and the last of them
up. If the board lacks either, it sends them all again and says so (`cli/issuer/restore.rs`). It names any that the board no longer takes, as when the member has voted. `finish`
compares all of them with the verified record, names those that it lacks, and exits with 3.

**What remains has no fix on the nodes.** Once they have lost every copy, they are in the very state of a round in which nothing was changed. To refuse to begin again would end every round
whose nodes were restored before the opening. So a void code works from the opening until its issuer next runs a command. The operator's guide says to ask for that. A change from another
copy of the folder is put back only by that copy, and `finish` knows only its own folder's.

**Tests.** `a_revocation_outlasts_the_loss_of_every_journal_before_the_opening`, `invite_puts_every_kind_of_change_back_on_a_board_that_began_again` and
`finish_names_a_confirmed_change_that_the_record_lacks` fail without the fix. `known_issue_61_a_revocation_outlasts_the_loss_of_every_journal_without_its_issuer` is expected to fail.

**The cost.** Two more look-ups for each command, which add a quarter to its patience while the servers are out of reach, and about 110 bytes in `issuer.secret` for each change.
