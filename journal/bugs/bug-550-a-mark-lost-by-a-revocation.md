# Bug 550: a member who was revoked and added again lost their mark for paper

2027-01-09. In force. Fixed.

**Found** in [a review](../reviewing-what-a-correction-inherits.md). A member who held a paper was revoked and added between an abort and the rerun, and got a receipt online. We had filed this as a remote limit, but the console told clerks to move members in just that way.

**Cause.** A rerun [inherits marks](../what-a-correction-inherits.md) by slot. A move links the old slot to the new one. Nothing on the board linked a revocation to a later addition.

**Fix.** A desk adds such a member by a [return](bug-609-an-addition-completed-a-move.md), which names their last slot, and the mark follows it as it does a move.
At first voters refused the return while a round of that vote was pending, which was [bug 788](bug-788-a-paper-voter-could-not-return.md).

Our first plan was to refuse to revoke a marked member until their vote has a result. An aborted vote may never be held again, and an expelled member would then keep their vote for the register's whole term.

**Tests.** `a_member_who_returns_keeps_their_mark_before_and_after_the_rerun_opens`. On real nodes, `a_mark_follows_a_member_who_is_revoked_and_added_before_the_rerun`, which was the expected failure.

**Cost.** The record shows that the two slots were one person's, as it does for a move.
