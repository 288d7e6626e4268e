# Bug 36: one issuer's revocations fill every node's memory

2027-01-06. In force. Open.

A reviewer of the board and a tester of scale found that one of two issuers can revoke its half of every slot. At full size that is about 880 MiB on each node, and again at each restart.

**Cause.** Every change to the roll stays in memory, and no rule limits revocations.

No fix was tried, for lack of time. One would keep the changes on disk, or give each issuer an allowance, which changes the specification and both verifiers.

**Test.** `known_issue_36_one_issuer_cannot_use_up_a_nodes_memory_by_revoking_its_half_of_every_slot` measured 453 bytes for each of 100,000 revocations.
