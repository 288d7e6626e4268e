# Bug 601: /v1/opening answered 503 once the latest round was removed

2027-01-09. In force.

**How it showed.** A tester of a round's life removed a retired round and restarted the node, which was then "busy" for good.

**Cause.** The news of an opening was made from the running round, which is never served again.

**Fix.** The receipt comes from the board, which the register keeps. The register's own chain notes an opening in the same block, so the node looks there for it. A 404 would have been simpler, and false: it says that no round has opened.

**Test.** `tests/cases/members/bug_601_the_opening_is_served_after_a_removal.py`.

**Cost.** One reading of the register's sections since that opening, at a start.
