# Bug 919: a chair's call was refused while the nodes were starting

2027-01-10. In force.

**How it showed.** On a host with a load near 200, the case of bug 601 restarted every node, slept for 8 s, and could then call no vote. It passed on a second play, and no log was kept.

**Cause, as far as it can be known.** `chair call` asked the servers once for the next vote's number, and needs T + 1 that have caught up. If the boards were still starting, it failed at once. A call one second before the nodes start gives the same failure every time.
We first suspected the prekeys, which a server lists again after a start. Those are kept on disk, and the command already waited for them.

**Fix.** The command asks again for 15 s. A node that is starting answers like one that has never run the series, so a call on a series that nobody has approved now takes that long to be refused.

**Test.** `tests/cases/meetings/bug_919_*`, which failed before. It does not prove that the one failure had this cause.
