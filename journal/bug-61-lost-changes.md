# Bug 61: journals lost before the opening undo confirmed changes to the roll

2027-01-06. In force. Open.

**How it showed.** The threat model admits it, and a reviewer of the journal listed it. We revoked a member before the opening, and deleted every node's journal and
data. The nodes began the board again, and `look-up` no longer showed the revocation. Nothing said so.

**The cause.** Before the opening, nodes that all answer and show no certificate take the round for one that never began. It takes eight of eleven that lie or have lost their journals.

**What is left to try.** We made no attempt at a fix. Issuers now note their changes ([bug 64](bug-64-correction-undoes-changes.md)), so a command could compare those notes with the board.

**Test.** `known_issue_61_a_revocation_outlasts_the_loss_of_every_journal_before_the_opening` is expected to fail.
