# Bug 1731: `reissue` handed a code over with no word while nobody was to get one

2027-01-10. In force. Fixed.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. The officer would then send it to an address that a lost import had replaced.

**Cause.** Only letters and mails asked for the hold.

**Fix.** `reissue` says to keep the code back. It is not refused, since a code that may have been seen must be voidable at once, and the command itself sends nothing.

**Tests.** `bug_1731_*` in `tests/cases`.
