# Bug 673: no alert fired for an overdue secret of 0.3.0

2027-01-09. In force.

**How it showed.** A tester of the operator's tools found no `parmix_secret_overdue` a month after an old round's result.

**Cause.** The metric came from live rounds, and from rounds that were not approved. An approved round that did not run fell between them. So did one that too few others approved.

**Fix.** Every round that holds a secret and is not live is judged by its folder. One of version 3 counts from its cutoff, which nothing can move any more.

**Tests.** `tests/cases/upgrades/bug_673_…`, and `a_secret_is_overdue_too_in_a_round_that_does_not_run`.

**Cost.** None.
