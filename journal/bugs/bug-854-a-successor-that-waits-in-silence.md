# Bugs 854 and 868: a change of bodies that was stuck raised no alert

2027-01-09. In force.

**How it showed.** It was a lead from the third fixes, and a tester of the operator's tools then showed it. With too few approvals, or no `hand-over`, every node said a bare "ready" while the vote missed its opening. `status` blamed approvals alone.

**Cause.** All reports of missing approvals came from a running board, and a successor runs none until the roll has passed.

**Fix.** The survey of the folder lists what is approved on such a successor. `/readyz` names the nodes that have not said that they approve, and `parmix_approvals_urgent` counts it from an hour before "Approve by". The log has a line, and `status` names `hand-over` as the other cause. The node stays ready, as for any proposal that waits.

**Test.** `tests/cases/change-of-bodies/bug_854_*`, which failed before.

**Left as it was.** Only `propose` names the servers that leave. `status` has just the manifest, which does not list them.
