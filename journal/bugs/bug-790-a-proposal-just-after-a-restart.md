# Bug 790: `propose` refused a change of bodies just after the nodes had joined

2027-01-09. In force.

**How it showed.** A case of bug 714 broke once in its set-up, on a loaded host. `propose` said that too few of the old register's servers answer, and all were running.

**Cause,** by reading. Nodes restart to join, and the command asked once, before enough had caught up.

**Fix.** It asks again for up to 10 s before it refuses. That is also the cost, when the servers really are down.

**Test.** `tests/cases/proposals/bug_790_…` starts the nodes only once the command has asked them, and it must then succeed.
