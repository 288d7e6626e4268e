# Bug 1433: servers that cannot reach their own address

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** Servers behind a proxy that cannot reach their own URL run a calm vote to the end of its extension.

Such a server knows nothing of its members, so it never gives its word.

**Cause.** A route that never worked may be truly dead.

**Left to try.** Make the node unready from the approval on.

Expected to fail: `bug_1433_*`.
