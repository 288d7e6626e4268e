# Bug 738: nginx sent a register's acts on the readers' connections

2027-01-09. In force.

**How it showed.** A reader of the code saw that `deploy/nginx.conf` knew only paths under `/rounds/`. A node serves readers' connections at low priority, so a chair's close or a desk's change could wait behind a crowd. No harm was measured.

**Fix.** A register's acts, changes and opening go to the members' pool. Its look-ups do not: the node serves those as reading, and would move a member's connection among the readers.

**Test.** `tests/cases/operators/bug_738_*`, which holds the file's patterns against those requests.

**Cost.** Operators must copy the file again.
