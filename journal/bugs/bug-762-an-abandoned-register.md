# Bug 762: an abandoned register made healthy nodes unready

2027-01-09. In force.

**How it showed.** Testers of the core and of the operator's tools corrected the list after a bare quorum had approved. One more absent node then took the old board's quorum.

**Cause.** That board had begun, so it went on running, and readiness counted it.

**Fix.** A register needs no quorum if nothing on it has opened or is approved, and all its votes have moved to another. It still runs, so that a late node learns of the withdrawal.

**Test.** `tests/cases/proposals/bug_762_…`.

**Cost.** None.
