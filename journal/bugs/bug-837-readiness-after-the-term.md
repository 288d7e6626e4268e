# Bug 837: `/readyz` was wrong both ways after a register's term

2027-01-09. In force.

**How it showed.** A tester of the operator's tools moved the clocks a year on. A restored server was ready without its records, and one that kept them was unready once two others had removed theirs.

**Cause.** The call to approve a register ended with the term, and the need for a quorum did not.

**Fix.** The call lasts until the operator approves or removes the register. A board needs no quorum after its term, unless a round is still live.

**Test.** `tests/cases/operators/bug_837_*`.
