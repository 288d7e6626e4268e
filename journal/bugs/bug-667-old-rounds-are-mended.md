# Bug 667: a round of 0.3.0 was never fetched again

2027-01-09. In force.

**How it showed.** A tester of the operator's tools upgraded, and deleted an old round's `data` or manifest, as the guide says for damage. The round answered 503 for good. So did a restored one, and one whose node was down when it ended.

**Cause.** Such a round had a board to itself, which no longer runs. Only a running board fetched blocks, and peers were not told of old proposals.

**Fix.** A node asks its peers by id for the manifest, the roll and the later blocks of each such round that it has approved. The id proves the manifest, and that proves the roll and each block's finality, so one peer is enough and none is trusted.
The round then has its blobs copied and its record verified like any other. The asking rests while it has that verdict, and ends once every peer has sent all that it has.

**What was weighed.** Telling peers of old proposals would bring only the manifest. Their signatures have an older form, and every node would be offered rounds that it never approved. Copying the file of blocks would trust its sender.

**A wrong turn.** The first version deleted the verdict of any round with no blocks in its own folder, and so of every round on a register, at each start. It also trusted a verdict over blocks that were cut short later.
A tester of the fix found both. Now a verdict goes only when the replay of an old round's own blocks finds no end. `tests/cases/records/bug_667_a_restart_keeps_the_verdict_on_a_finished_round.py` guards the first.

**Test.** `a_federation_of_0_3_0_serves_its_old_record_and_holds_a_new_vote` loses everything, the data, the manifest and half the blocks in turn, and compares the mended record with the first.

**Cost.** After the upgrade a node verifies each old record once, when no live round needs it. For a round that never ended, each start has every peer read its blocks once. Peers must run this release.

A node that was restored from its identity's backup alone still did not know of the round. That was [bug 726](bug-726-what-no-proposal-brings-back.md).

**A damaged roll.** The test of the guide's remedies only deleted files. Once it changed a byte too, a round of 0.3.0 was never served again: its roll was there, so nothing fetched it. A roll that is not its manifest's is now set aside, as a register's is, and fetched again.
