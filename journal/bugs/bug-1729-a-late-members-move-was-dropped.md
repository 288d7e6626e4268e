# Bug 1729: a late member's imported move was dropped

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. He moved in with his father, who has his name. The import passed the row over, and the code went to his old mailbox. The fix of bug 1698 had caused this.

**Cause.** A refused row left the replaced one in use, with no way to confirm it.

**Fix.** `import` and `amend` now file such a change as a conflict, and name the other member. No code goes until `amend` confirms it.

**Tests.** `bug_1729_*` in `tests/cases`.
