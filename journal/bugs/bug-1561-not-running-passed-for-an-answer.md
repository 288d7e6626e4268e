# Bug 1561: "not running that register" passed for an answer

2027-01-10. In force. Fixed.

**Found** by a tester of the fixes of [bug 1385](bug-1385-a-stale-desk-founded-a-successor.md) and [bug 864](bug-864-a-backup-held-a-vote-again.md). Old servers whose register was still starting vouched for a stale desk. Servers that had removed it said that a vote had no result there.

**Cause.** Both fixes took that refusal for a board with no block, as an older check does. We had meant to spare bodies that have removed their register a further step. But the same words mean starting, and removed, and then the server knows nothing.

**Fix.** Only a status counts as an answer.

**Cost.** Once the bodies have removed the old register, a desk needs `take-over`, and an old vote's folder needs `--new-register`.

**Tests.** `tests/cases/change-of-bodies/bug_1561_*`.
