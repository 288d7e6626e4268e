# Bug 1560: a copy of the desk that went stale after it had proposed was in charge on the successor

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1385](bug-1385-a-stale-desk-founded-a-successor.md), with no fault. The organiser proposed new bodies from a fresh copy. Before they had approved, the desk's own folder changed a mailbox. On the successor the copy was in charge, and sent that member's code to the replaced mailbox. Release 0.6.0 does the same.

**Cause.** Two equal copies are both in charge until one writes, and signing a successor was no write.

**Fix.** Signing now posts a serial on the old register, so every other copy is stale from that moment. That needs no old node later.
A person can still take over in another copy. So before its first serial on a successor, a desk also asks the old servers for their last. It is stale if even one has a token that it lacks. A take-over then reads the old board's notes.

We first meant to build only that second check, with T + 1 answers. But the old nodes may be switched off by then, and often fewer than T + 1 stay.

**Cost.** One block at each signature. One lying old server can force a `take-over`, which then finds nothing lost if the others answer.

**Tests.** Two cases `bug_1560_*`.

**Left.** A take-over in another copy after the signature goes unseen if no old node answers any more. That is [bug 1409](bug-1409-a-stale-desk-and-a-gone-board.md).
