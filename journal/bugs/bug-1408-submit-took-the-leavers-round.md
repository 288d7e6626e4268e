# Bug 1408: `submit` took the old round from bodies that had left

2027-01-10. In force. Fixed in part.

**Found** when CI failed on it. A wait was added to the test, and a tester of suspected losses then showed it in 12 to 19 of 40 tries: a member was told "called off" while the successor's vote was open.

**Cause.** Any T + 1 servers that agree were believed, also on there being no successor. Leavers may never hear of one.

**Fix.** Before it guesses a round on a register where none can take ballots, a client asks every node for the lineage. That proves itself, so one node is enough, and a liar can invent nothing. The wait is out of the test.

**Cost.** On such a register only, `submit` waits for its slowest node.

**Tests.** `tests/cases/timed/bug_1408_*`, and `crates/cli/tests/guides/successors.rs`.

**Still open on 2027-01-10.** Just after a change of bodies, `parmix submit` can choose an old round that was given up. **No test shows it.** It has not been reproduced.
