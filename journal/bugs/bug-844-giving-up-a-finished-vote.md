# Bug 844: `give-up` gave up a finished vote

2027-01-09. In force.

A tester of the repairs ran `give-up` without `--round` on a node that had been down since the last vote. It put its notice on that published vote, and ended with 0.

**The cause.** The repair of bug 763 guarded only `abort` and `end-series`, and asked only the servers.

**The fix.** `abort` and `give-up` share the guard, which also believes the node's own folder.

**The test.** `tests/cases/operators/bug_844_give_up_assumes_no_finished_vote.py`.
