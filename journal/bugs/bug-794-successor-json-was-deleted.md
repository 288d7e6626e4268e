# Bug 794: `propose` deleted `successor.json`

2027-01-09. In force.

**How it showed.** A tester of the second fixes found it by reading. During a change of bodies, `propose` in the folder of an earlier vote on the same letters deleted the file that the desks and the leaving bodies need.

**Cause.** Every sending noted its register as the latest, also that of an unchanged proposal.

**Fix.** Only a new proposal, to which the organiser has said yes, goes back from a successor to its predecessor.

**Test.** `tests/cases/change-of-bodies/bug_794_*`.
