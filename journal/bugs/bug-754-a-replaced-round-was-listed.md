# Bug 754: nodes listed a round that a correction had replaced

2027-01-09. In force.

**How it showed.** The check of 0.4.0 found three nodes that still served a replaced round, and did not trace it.

**Cause.** A round that the board has begun is served from the disk for good, and the node's list of rounds showed all of those. A withdrawal is only in the register's chain.

**Fix.** `/v1/rounds` and the front page leave out a round that its own register has withdrawn. Its address still answers, since that is where a follower learns of the withdrawal (bug 596).

**Test.** `tests/cases/proposals/bug_754_…`. It also holds a healthy federation to `/readyz`, `preflight` and the alarms' metrics at five stages of a vote.

**Cost.** None.
