# Bug 90: a restored node never runs its live round

2027-01-06. In force. Open.

**How it showed.** Both restores succeed and `preflight` passes, but the round never starts. Found by a tester of the operator's tools.

**Cause.** `restore` keeps the older federation's file, and nothing compares it.

**State.** Not attempted yet. `restore` and `backup --check` should compare the federation, and `preflight` fail for an approved round with no
manifest.

**Test.** `tests/known-issues/bug_90_a_restored_node_runs_its_round.py` is expected to fail.
