# Bug 841: a restored node that was starting refused a second backup

2027-01-09. In force.

**How it showed.** A tester of the core restored it a quarter of a second after the start, and was told to stop the node.

**Cause.** `restore` took the register's lock in order to delete a journal, though there was none.

**Fix.** It takes the lock only if there is one.

**Test.** `a_restored_node_takes_a_second_backup_while_its_register_is_starting`.
