# Bug 04: a node deleted a live round with its secret, and refused its backup

2027-01-06. In force. Fixed.

A reviewer of the commands found two ways, both in an embargo of over a week. One failed `stat` of `approved` deleted the secret, the journal and the backup. And a node that was restored from
its identity alone dropped the round as a stale proposal. In both, `restore` then said to destroy the last key.

**Cause.** A read error counted as "not approved", an unapproved round went by the calendar alone, and `restore` took any removal for a retirement.

**Fix.** Whatever deletes asks `was_approved`, which passes a read error on, and counts a round that has run as approved: the tidying, `join` and `retire`. A proposal stays until a week after its embargo.
`restore` undoes the removal of a round that was never approved in that folder, and such a removal leaves a backup from the lost disk alone. A real retirement still refuses.

**Tests.** `a_round_whose_approval_cannot_be_read_or_is_lost_is_not_removed`, `a_proposal_is_kept_until_a_week_after_its_embargo`,
`a_round_that_a_restored_node_has_dropped_as_a_stale_proposal_can_be_restored` and `retire_does_not_take_an_approval_that_it_cannot_read_for_a_mere_proposal`.
Run again, the first case kept its round through twelve failed calls, and the second restored the secret.

**Cost.** A server that never approves an embargoed round keeps its one-time key for up to 90 days longer.
