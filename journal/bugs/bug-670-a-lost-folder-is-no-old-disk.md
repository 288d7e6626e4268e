# Bug 670: a node that had lost a round's folder refused its backup

2027-01-09. In force.

**How it showed.** A tester of the operator's tools deleted an open round's folder. The running node refused the backup. A stopped one deleted the register's sound journal.

**Cause.** `restore` took a missing mark of approval for a disk from before the approval, whose journal must not be trusted.

**Fix.** An approval also leaves a file in the register's folder, beside the journal. If that is there, the journal is no older than the approval, which is all that the mark showed.

**Test.** `tests/cases/restores/bug_670_a_running_node_takes_the_backup_of_a_round_that_it_has_lost.py`.

**Cost.** None.
