# Bug 890: a restored node turned unready when it joined a third federation

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md).

**How it showed.** A tester of the fixes found it by reading, and wrote a script. The second federation goes on with new letters, and a node that is restored there can never rejoin the first one's board. It was ready until the next `join`, and then unready until that federation's first vote was approved.

**Cause.** The fix of [bug 881](bug-881-ready-before-rejoining-the-old-board.md) let an old board go once a register of the present federation had begun. Each `join` made that false again.

**Fix.** A begun register of any later federation will do. A node keeps no order of its federations that outlasts a restore, so "later" means other nodes or another organiser, and a later `begin_by_ms`. Two registers of one federation therefore never excuse each other.

**Test.** `mended/bug_890_*`, which failed before. It also checks that the second federation's board still holds up a restored node.

**Limit.** A vote that lay far ahead upsets that order: [bug 891](bug-891-a-vote-far-ahead.md).
