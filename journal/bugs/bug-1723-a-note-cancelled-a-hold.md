# Bug 1723: a held member's import cancelled the hold at the next take-over

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. The import posted a note of an address that the desk itself was holding back, and a second take-over believed that last note.

**Cause.** Every changed address was noted.

**Fix.** No list or merge notes an address that is lost.

**Tests.** `bug_1723_*` in `tests/cases`.
