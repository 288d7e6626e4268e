# Bug 881: in a change of bodies, a restored node was ready before it had rejoined the old board

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md).

**How it showed.** A tester of the operator's tools had the bodies join a new federation, stopped the leaver, and restored three of five nodes in turn, each once `/readyz` passed. None could rejoin, and the board that had the roll was lost.

**Cause.** Since [bug 677](bug-677-an-old-board-needs-no-quorum.md), a register of an earlier federation needs no quorum until a successor is approved. That also hid that this node had no vote there.

**Fix.** Such a register's trouble still counts for a node that lacks its journal, while the register has the roll, its term runs, and no register of the new federation has begun. A federation that goes on with new letters is therefore ready from its first vote on, and need not remove the old records.

**Test.** `mended/bug_881_*`, which failed before.

**Cost.** A node that is restored after the leavers have stopped is unready until that first vote is approved. A federation that holds a vote with new letters, and wants the old roll afterwards, has no such guard.
