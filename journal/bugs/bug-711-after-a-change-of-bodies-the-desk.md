# Bug 711: after a change of bodies the desk was shut for up to three days more

2027-01-09. In force.

**Found** by a tester of the operator's tools. Once the successor had started, `issuer revoke` and `issuer paper` said to wait for its first vote's `approve_by`, and `withdraw` blamed the nodes.

**Cause.** A register takes no change before its `begin_by_ms`, and a successor got that date from its first vote, as a new register does. But a successor's members have their letters already.

**Fix.** A successor's `begin_by_ms` is the moment of its proposal, so it has begun with its first block.

We did not let a successor take changes before that date. Until then its board may begin again, and would forget a revocation that had its receipt.

**Tests.** The tester's case, in `tests/cases`.

**Cost.** A successor's board never begins again. If more than a third of its nodes are restored between the proposal and its first block, it cannot start. That was so before whenever the bodies approved after `approve_by`.
A successor that 0.4.0 proposed keeps its date.
