# Bug 300: two restored folders can give a vote two results

2027-01-08. In force. Fixed: [founding-a-register](../founding-a-register.md) replaces the first fix.

**How it shows.** The round's folder and the federation's are put back from before `invite`, and the original is out of reach. The organiser corrects the round, and the bodies approve before any ballot or change. If that is later than
five minutes before `approve_by`, the nodes keep the first round. Both then have letters, and take ballots. [The review of the desks](../review-of-the-desks.md) found it.

**Cause.** Nothing that the nodes hold says that letters exist ([why](../nothing-between-boards.md)).

**A rule that was weighed, and not built.** *A node approves no correction of a round that it has approved and can no longer remove, unless that round was aborted or has never had a key.* It would stop the test's case, but by reading it does not close the bug:

- "Has never had a key" is not final. Removal ends five minutes before `deal_by_ms`, and a round can get its key after a node has looked. A node that lags or was restored sees no key either.
- The nodes that made the first round run need not be those that make the second run, unless any two such sets share an honest server that remembers. One that was restored from before its approval does not.
- A folder from before a correction makes a second correction of the *first* round. The two corrections do not name each other, so the rule never compares them.

Without the exception for the key, the first point goes, but every slip that is found late costs an abort, and a round that cannot start cannot be aborted. The cure is one order for proposals and letters: entries on a lasting board.

**A first fix.** The second point was a wrong guess: it counted the six approvals, but a round *runs* only on a quorum of eight nodes, and two quorums share two honest ones. So the rule went in without the exception for the key,
and over all rounds that corrections join, which answers the third point. An operator must remove the old round by hand before approving a late correction. That left one way: three liars, and two honest nodes that had forgotten their approval.

**The fix.** The register's board approves a correction only while no round of its vote has opened, and withdraws the other in the same block. It no longer matters what a node remembers, or who has letters.

**Tests.** `two_restored_folders_give_a_vote_one_result`, on five real nodes, now also has every operator approve the second round. `restored_folders_that_change_the_list_leave_one_register_with_the_vote` covers a new register.
