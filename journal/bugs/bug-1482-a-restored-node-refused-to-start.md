# Bug 1482: after the upgrade, a restored node refused to start again

2027-01-10. In force. Fixed.

**Found** by a tester of the operator's tools. A restored node that was stopped while it fetched a vote of 0.5.0 then called that vote unfinished, and told its operator to go back to 0.5.0. So did one whose old round had been retired by hand.

**Cause.** The check for an open round of the earlier version ran at every start, on whatever blocks were stored.

**Fix.** It passes over a register on which 0.5.0 has done no work since this version last started. The package's `preinst` goes by the same files. Two earlier rules were wrong: see [bug 1699](bug-1699-a-node-that-missed-an-old-vote.md).

**Cost.** None.

**Tests.** `tests/cases/*/bug_1482_*`.
