# Bug 116: a correction that nobody approved cost latecomers a round that then opened

2027-01-06. In force, but for its rule of times and for shelving, which [nothing-between-boards](../nothing-between-boards.md) replaces.

**How it showed.** A tester of the fixes of the disks sent a correction 20 s before the opening, and had no body approve it. The nodes that had approved the first round opened it.
Each latecomer had erased its secret and could never join, so the vote had fewer faults to spare. A tester of the repairs did the same after the opening, with a clock that was slow by under an hour.

**Cause.** An unopened round that a node had not approved gave way as soon as a correction was stored.

**Fix.** It gives way only once the operator approves a correction of it, directly or through others, as an approved round does.

An operator could then have approved a withdrawn round, and opened it beside the right one ([bug 23](bug-23-twice-corrected.md)). So a corrected round cannot be approved before it is due to open,
and after that `approve` wants the certificate of its key, which shows that the others have opened it. Without `--round`, `approve` passes over a corrected round that is not yet due.

When more than eight proposals wait, corrected ones make room. Those that are not yet due go first ([bug 109](bug-109-a-correction-after-the-opening.md)).
At first they were removed, so eight unapproved corrections still cost a latecomer its secret. The node cannot tell which of nine proposals the others will open, so no order of removal is always right.
Now such a proposal is *shelved*: only its roll is deleted. It can be approved as before, and the node then fetches the roll from its peers.

**Tests.** `a_latecomer_can_join_a_round_that_opens_although_it_was_corrected`, the three tests after it, and `a_corrected_round_can_be_approved_only_once_the_others_have_opened_it` with real nodes.
`a_replaced_declined_or_old_proposal_cannot_be_replayed` asserted the old rule. It now sees the replaced round refused, approves the correction, and goes on as before.

`a_latecomer_can_join_a_round_that_opens_after_eight_unapproved_corrections` was expected to fail, and passes unchanged. Two tests with `made_room` and `shelved` in their names fetch the roll again.

**Cost.** A rule of spec 3.16 changed. A withdrawn round's secret and manifest stay on a node until the correction is approved, or a week after the latest cutoff.
So an organiser can make a node keep 256 manifests, of up to 16 MiB each, where it kept eight. A latecomer to a shelved round starts only once it has the roll.
