# Bug 116: a correction that nobody approves costs latecomers a round that then opens

2027-01-06. In force. Open.

A tester of the fixes of the disks sent a correction 20 s before the opening, and had no body approve it. The nodes that had approved the first round opened it.
Each latecomer had erased its secret and could never join, so the vote had fewer faults to spare.

**Cause.** An unopened round that a node has not approved gives way as soon as a correction is stored. One that it has approved gives way only when the correction is approved.

No fix was tried. One would wait for that approval in both cases. It changes a rule of the specification, and `a_replaced_declined_or_old_proposal_cannot_be_replayed`,
and an operator could then approve a round that the organiser has withdrawn.

**Test.** `known_issue_116_a_latecomer_can_join_a_round_that_opens_although_it_was_corrected`.

A tester of the repairs found a second way in. A latecomer whose clock is slow by under an hour takes a round that has just opened for one that has not, and erases its secret
for a correction too. Waiting for the approval would end that as well.
