# Bug 1384: nodes that knew of a fork were ready, and gave receipts

2027-01-10. In force. Fixed.

**Found** by a tester of suspected losses. All five nodes served the evidence, said "ready", and gave receipts in a round that they would never decrypt.

**Cause.** The evidence stopped only the mixer. Readiness, the metrics and intake never looked at it.

**Fix.** A fork is a trouble of the round and of its register. Ballots and changes to the roll get 503, and the gauge `board_forked` has an alert. `submit` then tried until the cutoff, so it now asks about a fork every ten seconds, and says so. The register counts as lost, so the next `propose` founds a successor, and that ends the trouble.

**Cost.** A member who sends a ballot again after a fork cannot get its receipt again.

**Test.** `tests/cases/*/bug_1384_*`. It first made its fork with the damage of bug 1380, which nodes now notice. It now rolls back three whole disks.
