# Bug 873: once the leavers had stopped, the old board counted as silent

2027-01-09. In force.

**Found** by a tester of the core. Two of four servers left and stopped, and the others restarted. An aborted vote could not be held again from its folder, and `--replaces` took a vote that had a result.

**Cause.** `Board::ask` counted only nodes that have caught up. On a board with no quorum, a restarted node never does.

**Fix.** A status that names a successor counts too. A board hands over only when no round is pending, and none opens afterwards, so that status hides no vote.

**Test.** `mended/bug_873_*`.

**Cost.** None. It still takes T + 1 servers that keep the old register.
