# Bug 758: restores after a change of bodies lost the earlier records

2027-01-09. In force.

**How it showed.** Testers of the core and of the operator's tools restored each node that had stayed, one at a time. In the end none had the first vote.

**Cause.** Peers offered only the present federation's proposals. And a node copied finished records only once the old board had a quorum.

**Fix.** Those of [726](bug-726-what-no-proposal-brings-back.md) and [677](bug-677-an-old-board-needs-no-quorum.md), which were made before this report came.

**Test.** `tests/cases/change-of-bodies/bug_758_…`.

**Cost.** See those.
