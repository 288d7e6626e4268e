# Bug 763: `abort` and `end-series` answered for another vote

2027-01-09. In force.

**How it showed.** Testers of the core and of the operator's tools left out `--round` on a node that had not approved the live vote. The command said "done" of an old one, or signed for another that was open, and named neither.

**Cause.** It chose by the node's own approvals, which do not show what is in force.

**Fix.** Every round or series that could be meant now counts, approved here or not, until a day after its last moment. If there are two, the command asks. It always names what it is about.

A tester of the fix found a hole: a node that is down has only the old vote in its folder. So without `--round`, `abort` and `end-series` first ask the servers, and refuse what has ended already.

**Tests.** `tests/cases/closing/bug_763_*`.

**Cost.** `--round` is needed more often, as for every vote of a meeting after the first.

**`extend` too.** It said "too late" of the old vote. Refusing whatever has ended would break P20, which gives exit code 3 for a sealed round. So without `--round` it asks the servers what they have approved, and exits with 4 if T + 1 list something that this folder does not know.
