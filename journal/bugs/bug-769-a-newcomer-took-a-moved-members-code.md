# Bug 769: a newcomer's row took the code of a member who was moved

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** A tester of the clients moved a member, and then added someone else under that id. The newcomer got the code.

**Cause.** An addition after a move is a repeat of it, and a repeat was checked only against an earlier addition's row.

**Fix.** [The new design](bug-725-an-old-list-brought-a-mailbox-back.md), which that tester did not yet have, files a move's slot, so the row is held against the name on file.

**Cost.** None. At another desk than the one that moved them it is still [bug 739](bug-739-a-code-to-an-old-address.md).

**Test.** The case `bug_769_*`.
