# Bug 171: a replaced round that never started stops its correction's changes

2027-01-06. Replaced by [nothing-between-boards](../nothing-between-boards.md). The bug is fixed. What is called open below was so then.

**How it showed.** A tester of [bug 64's fix](bug-64-correction-undoes-changes.md) had some bodies approve a round, too few to start it, and corrected it after its opening time. With six such bodies, or two and three other
nodes down, the correction could revoke nobody. No abort could end the old round, since its board had no quorum.

**Cause.** `approve` removes a replaced round only before its opening time. After that the node runs it for good, and lists it as a rival.

**What was tried.** `approve` also removed the round if seven of eleven nodes said that they did not run it or had no key, none showed a certified key, and no block on the node's own disk announced one.

**Why it was undone.** A tester of that rule made it destroy an open round with letters and receipts. A node with an empty `data` says that it has no key. After a blackout, four such nodes and three that had never
approved the round removed it. The four with the whole board then followed their signatures ([bug 162](bug-162-a-replaced-round-on-an-absent-node.md)), and deleted it. That is worse than a change that is refused.

Leaving a round without a key out of `rivals` was rejected: it could get its key later, and be kept without the correction's changes.
Counting only nodes that have caught up, and whose vote journals are complete and show no key, has not been tried.

**What to do.** Once the bodies have confirmed that the old round never started, each that runs it removes it with `parmix retire --unfinished --remove`. The refusal names that command.

**Tests.** `known_issue_171_a_replaced_round_that_never_started_stops_no_change` shows the bug. `a_round_with_receipts_is_kept_when_nodes_with_empty_disks_approve_its_correction` has the case that undid the rule.
