# Bug 1724: a respelling of the leaver's name vouched for a lost newcomer

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. The leaver then got the newcomer's code.

**Cause.** The fix of bug 1697 ended the doubt at any change of the list's name.

**Fix.** Only a name that is quite unlike both the one on file and the list's last does.

**Tests.** `bug_1724_*` in `tests/cases`.
