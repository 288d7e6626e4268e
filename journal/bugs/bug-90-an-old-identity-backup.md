# Bug 90: a restored node never ran its live round

2027-01-06. In force. Fixed.

**How it showed.** An identity backup from before a new federation was restored, and then the live round's. Both succeeded and `preflight` passed, but the round never started. A tester of the operator's
tools found it.

**The cause.** `restore` kept the older federation's file, and nothing compared it.

**The fix.** `restore` of a round, and `backup --check`, refuse a backup of another federation than the folder's, and say what to do. Neither federation replaces the other, since nothing tells which is
the later. `restore` names the federation, `join` says to destroy the earlier paper, and `preflight` fails while a running node lacks an approved round's manifest.

**Tests.** `tests/cases/restores/bug_90_a_restored_node_runs_its_round.py`, which failed before the fix, and `a_backup_from_another_federation_passes_no_check_and_adds_no_round`. The tester's script passes.

**The cost.** `preflight` fails for the moment in which a restored node fetches its round.
