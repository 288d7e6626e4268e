# Bug 1462: a mail with no code counted as sent

2027-01-10. In force. Fixed.

**Found** by a tester of the clients. A template had a branch for each language, and two members matched none.

**Cause.** Only each chunk's first row was tried out.

**Fix.** Each mail of codes is checked for its own code before it goes, and the mailing stops at a member whose mail has none.

**Cost.** Each mail is rendered once more.

**Tests.** The case `bug_1462_*`.

**Left.** Reminders and `--rerun` are not checked, since they may rightly have no code.
