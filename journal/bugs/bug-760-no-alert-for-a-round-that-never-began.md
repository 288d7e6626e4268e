# Bug 760: no alert fired for the secret of an approved round that never began

2027-01-09. In force.

**How it showed.** A tester of the operator's tools had too few bodies approve a vote.

**Cause.** That of [673](bug-673-no-alert-for-an-old-secret.md).

**Fix.** The same.

**Test.** `tests/cases/proposals/bug_760_…`.

**Cost.** None.
