# Bug 1725: a store that was made anew from the newest list sent no code

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. After a large import in the register's past, the hold asked for a list with news, and the newest had none. The notes had caused this.

**Cause.** That demand is meant for a backup's old list.

**Fix.** A store that has just been made anew reads such a note as "unknown", so a yes to its list lifts the hold.

**Tests.** `bug_1725_*` in `tests/cases`.
