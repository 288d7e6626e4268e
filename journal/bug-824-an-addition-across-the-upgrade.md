# Bug 824: the second issuer cannot complete 0.4.0's addition of a revoked member

2027-01-09. In force.

**Found** by a tester of the upgrade. 0.4.0 named no origin, the new desk names one, and the board [demands that they agree](bug-609-an-addition-completed-a-move.md).

**Open.** The second desk could name none too. But it cannot tell 0.4.0 from a first issuer that cheats, whose addition would then shed a mark for paper. We tried nothing else. The first issuer can revoke the member and add them again.

**Test.** `known_issue_824`, which is expected to fail.
