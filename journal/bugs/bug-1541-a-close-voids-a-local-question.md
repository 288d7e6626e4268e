# Bug 1541: a chair's close voids a constituency's own questions, with no warning

2027-01-10. In force. Open.

**Found** by a tester of the fix of [bug 1345](bug-1345-a-close-that-voids-the-vote.md). Two borrowers had voted, and their own election needed three. The chair closed unasked, and that election had no outcome. Release 0.6.0 does the same.

**Cause.** `Shortfall::all` has only the groups that abort the whole round.

**No fix was tried.** A further kind of group, for a short constituency with local questions, would serve. But a thousand constituencies all begin short, so a status must then count them rather than list them, and the warning needs other words.

**Test.** `bug_1541_a_chair_is_told_before_a_close_that_voids_a_local_question` is expected to fail.
