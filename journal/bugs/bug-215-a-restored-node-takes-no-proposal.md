# Bug 215: a restored node took no new proposal after a busy week

2027-01-08. In force. Fixed.

**How it showed.** After eight rounds had ended within a week, a server that was restored refused the next proposal, and logged nothing.

**Cause.** A restored node hears again of recent rounds, and holds them as never approved. They filled its eight places for waiting proposals until a week after their latest cutoffs. A refusal of what a peer offered was logged only for debugging.

**Fix.** A proposal waits only while its cutoff is ahead and it is not corrected. A separate limit of 64 bounds the rolls that a stolen organiser's key can make a node keep. Each refusal of a signed proposal is logged once.
`parmix_proposals_waiting` and `parmix_version` are new metrics.

**Its limit.** A round that was aborted before its cutoff still counts until then, unless the node has dropped it for another reason.

**Tests.** `a_restored_node_takes_a_new_round_though_many_have_just_ended` and `metrics_show_the_version_and_a_proposal_that_waits`.
