# Bug 759: a restored node that had fetched nothing was ready

2027-01-09. In force.

**How it showed.** A tester of the operator's tools restored a server behind a firewall, during its vote.

**Cause.** A restored round names no register until its files come, and the survey skipped it.

**Fix.** An approved round that is not served makes the node unready, and has `parmix_running` 0. See also the mark of [726](bug-726-what-no-proposal-brings-back.md).

**Test.** `tests/cases/restores/bug_759_…`.

**Cost.** None.
