# Bug 1530: a member with a conflict and an unfinished addition could never have a code

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, on a converted desk: `resume` asked for `amend`, and `amend` for `resume`. The fix of bug 1320 had caused this.

**Cause.** `resume` held the addition back without ending it.

**Fix.** An addition that `resume` refuses ends, whatever the reason.

**Tests.** The case `bug_1530_*`.
