# Bug 817: a restored node was ready before its board had started

2027-01-09. In force.

**How it showed.** A tester of the operator's tools had a script restore the servers in turn, each once `/readyz` passed on the last. That lost the board of five nodes.

**Cause.** Readiness took unapproved registers from the folder, and approved ones from the supervisor, which looks every 250 ms. Just after `approve`, neither list had it.

**Fix.** One reading of the folder now gives both.

**Test.** `tests/cases/restores/bug_817_*`.
