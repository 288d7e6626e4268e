# Bug 1722: an address that the lost desk had put back was not held

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. The backup happened to have the right mailbox, so the loss ended at once. The import that it then needed brought the wrong one back.

**Cause.** A loss was forgotten as soon as the row matched it.

**Fix.** It is kept until an amendment or a merge, and holds the code back whenever the row has another address.

**Cost.** Such a member's next move takes `amend`, even if the list has it.

**Tests.** `bug_1722_*` in `tests/cases`.
