# Bug 1721: the lost desk's own file lifted the hold on a later amendment

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. The backup imported the very file that the lost desk had, and the code went to a mailbox that had been amended afterwards.

**Cause.** Any row of `import --list` that differed from the one on file counted as a person's word.

**Fix.** That rule is deleted. Only `amend`, a merge, or the very address lifts the hold.

**Tests.** `bug_1721_*` in `tests/cases`.
