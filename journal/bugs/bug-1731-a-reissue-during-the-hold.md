# Bug 1731: `reissue` handed a code over with no word while nobody was to get one

2027-01-10. In force. Open.

**Found** by a tester of [the notes of writes](../notes-of-writes.md) and the repairs beside them. The officer would then send it to an address that a lost import had replaced.

**Cause.** Only letters and mails asked for the hold.

**So far** `reissue` only says to keep the code back. It is not refused, since a code that may have been seen must be voidable at once, and the command itself sends nothing.

**Left to try.** Void the old code, and show no new one until the hold has ended.

**Tests.** One case `bug_1731_*` sees the warning. The other is expected to fail.
