# Bug 1525: `resume` undid an `add` or a `move` that had exited with 0

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who undid an uncertain revocation by repeating the addition. That printed the code, and `resume` voided it. 0.6.0 did the same.

**Cause.** The fix of bug 1320 treated only a revocation as an answer that needs no change.

**Fix.** Every successful answer drops an unsigned request for its member, and waits for a signed one.

**A second tester** found that the fix let an old late list cancel an unfinished reissue, in silence, so that a stolen code voted. A repeat of an addition or a move now drops nothing: it is refused until `resume` has run.

**Tests.** The cases `bug_1525_*`.
