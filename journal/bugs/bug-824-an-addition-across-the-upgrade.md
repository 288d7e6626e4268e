# Bug 824: the second issuer cannot complete 0.4.0's addition of a revoked member

2027-01-09. In force. Open.

**Found** by a tester of the upgrade. 0.4.0 named no origin, the new desk names one, and the board [demands that they agree](bug-609-an-addition-completed-a-move.md).

**Open.** The second desk could name none too. But it cannot tell 0.4.0 from a first issuer that cheats, whose addition would then shed a mark for paper. The first issuer can revoke the member and add them again.

**Tried:** the board takes the second issuer's return beside a first issuer's addition with no origin, if both have revoked the slot that it names. The bug's test then passed, and so did the property test of cheating issuers.
But a new test showed that the second issuer alone can then bring a revoked member's mark for paper to any newcomer, who cannot vote online in the rerun. The board cannot tell an addition of 0.4.0 from a newcomer's.
That is worse than the bug, and changes a voting rule, so it was dropped. The property test lacks that cheat.

**Considered on 2027-01-10:** the same, only if the slot has no mark in any vote. That stops the cheat. But `issuers-differ` is signed as final, and would no longer be: a later revocation, or a vote that is forgotten, would make the change valid.

**Test.** `known_issue_824`, which is expected to fail.
