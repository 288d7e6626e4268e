# Bug 1565: a successor that ran and was removed passes for one that never ran

2027-01-10. In force. Open.

**Found** by a tester of the fixes to changes of bodies. The bodies removed a successor within its term, and kept the register before it. A proposal from an old copy of the desk then passed over that successor. A revoked code voted, the stale copy was in charge, and a vote got a second result. Release 0.6.0 does the same.

**Cause.** `is_stillborn` takes "no node says that it has run" for "it never ran", and a removal deletes the file from which a node says so. The fix of [bug 864](bug-864-a-backup-held-a-vote-again.md) asks nothing about a register that is passed over, on our wrong belief that no node would sign past one that has a block. `propose` also goes ahead if that register's nodes are only off, though `approve` then stops it.

**The fix that is left to try.** A removed register keeps a mark that it ran, and the node gives that in its knowledge and refuses to pass over it. `is_stillborn` should also need answers, and not their absence. Neither needs a new format.

**Tests.** `tests/known-issues/bug_1565_*`, as expected failures.
