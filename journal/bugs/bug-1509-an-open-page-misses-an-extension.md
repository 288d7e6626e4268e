# Bug 1509: an open page misses an extension

2027-01-10. In force. Open.

**Who found it.** A tester of the ballot page after the close. Release 0.6.0 does the same.

**How it shows.** A page whose ballot was open before the close goes on saying that the closing time has passed during an extension.

It still said so 45 s into the extension. The ballot stays on offer, and counts if it is cast.

**Cause.** A page with an open ballot does not ask for the cutoff again soon enough.

**Left to try.** Ask again while the closing time has passed.

Expected to fail: `timed/bug_1509_*`.
