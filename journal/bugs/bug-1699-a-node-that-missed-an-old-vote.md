# Bug 1699: a node that missed a vote of 0.5.0 never started again

2027-01-10. In force. Fixed.

**Found** by a tester of the last repairs. A witness was down for a whole vote of 0.5.0, which the others retired by hand. It upgraded, caught up and was ready. After a crash it called that vote unfinished, and told its operator to go back to 0.5.0.

**Cause.** The check for an open old round runs at every start, on whatever blocks are stored. It is meant for blocks that 0.5.0 stored. We had twice guessed at that by a stand-in:

| the check is skipped if | what that broke |
|---|---|
| this version has run on the folder ([1482](bug-1482-a-restored-node-refused-to-start.md)) | After a trial start, an upgrade in mid-vote went through ([1564](bug-1564-a-trial-start-ended-the-check.md)). |
| that, and the node has lost its journal | A node can keep its journal and still meet the round only after its upgrade. That is this bug. |

**Fix.** The node asks the question itself: has 0.5.0 worked on this register since this version last started? That release keeps a file of votes for each view, and this one removes them at its first sync. So no such files means no.
Blocks can arrive before that sync. Each start therefore also notes the last view of those files in `journal/old-view`, and an unchanged view means no too. The package's `preinst` goes by the same files, for each register.

We thought of marking the round when this version begins it. That misses a node which saw the round approved under 0.5.0, and not opened. To ask the peers would make a restart depend on them.

**Cost.** One small file for each register that 0.5.0 has run.

**Tests.** `tests/cases/upgrades/bug_1699_*`. The tester's case fails without the fix. The second puts the old files of votes back before the restart.

**Limits.** `preinst` does not read the note, so it still asks the nodes about a register on which this version has never synced a vote. A node that 0.5.0 ran after a trial start, and that cast no vote there, is not stopped.
