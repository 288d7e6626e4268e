# Bug 770: a newcomer's code was mailed to the revoked member who had had the id

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** A tester of the clients gave a revoked member's id to a newcomer with no email, in the console.

**Cause.** The fix of bug 653 kept every cell that was left empty, whoever was added.

**Fix.** [The new design](bug-725-an-old-list-brought-a-mailbox-back.md), which that tester did not yet have, keeps nothing under another name.

A tester of the fix then changed a cell of the revoked member's row in the list, which counted as the latest word. Once an id has passed, the list's row now counts only when it bears the new name.

**Cost.** None.

**Test.** The case `bug_770_*`.
