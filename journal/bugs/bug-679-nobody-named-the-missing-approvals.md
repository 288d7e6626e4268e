# Bug 679: nothing named the bodies that had not approved

2027-01-09. In force.

**How it showed.** A tester of the operator's tools had two of five bodies approve a later vote. `status` named nobody, `/readyz` said only "ready", and no alert could fire.

**Cause.** For a register's first vote the missing nodes showed as a board without a quorum. A running board's proposals were nobody's concern.

**Fix.** `status` asks each node what it has approved, which needs no board. A node that has approved names the missing servers in its log and under the "ready" of `/readyz`. `ApprovalsMissing` fires in the last hour.
The node stays ready, since it may be taking another vote's ballots.

A tester of the fix saw `status` say that nobody had approved a vote that was held and removed. It now names nobody once the board has approved the round, or its cutoff has passed.

**Test.** `tests/cases/proposals/bug_679_*`.

**Cost.** A body's approval, and the manifest that it approved, are public before the board starts.
