# Bug 786: a given-up round of 0.3.0 blocked later upgrades

2027-01-09. In force.

**How it showed.** A tester of the operator's tools upgraded a node with such a round twice. The package refused the second time.

**Cause.** Its guard did not look at the version that it replaces.

**Fix.** It guards only a program older than 0.4, or one whose version is unknown.

**Test.** `tests/cases/upgrades/bug_786_*`.

**Cost.** None.
