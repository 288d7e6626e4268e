# Bug 1382: a body that joined in a change of bodies never rejoined after a restore

2027-01-10. In force. Fixed.

**Found** by a tester of the operator's tools, and by one who followed the guides for a year. The restored newcomer never started the board, and `/readyz` said only that it was starting. A newcomer that was down at the proposal fared the same.

**Cause.** A node asked its peers for the lineage only if it held a register with a higher number than the current one. With no founded register known, `Lineage::current` falls back to the node's own, so a node that held only the successor never asked.

**Fix.** `look_at_line` takes the current number from founded registers alone. While the proof is missing, `/readyz` says so.

**Cost.** None.

**Tests.** `tests/cases/*/bug_1382_*`.
