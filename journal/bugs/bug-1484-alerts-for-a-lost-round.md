# Bug 1484: after a lost board, three alerts paged for good

2027-01-10. In force. Fixed.

**How it showed.** A tester of the operator's tools lost a board in mid-vote, and followed the guide to a successor. `NodeNotReady`, `BoardStalled` and `RoundWaiting` went on firing for the old round, while `/readyz` said `ready`.

**Cause.** `/readyz` and `/metrics` each had their own idea of which rounds still matter.

**Fix.** The node's plan names the rounds that can still get anywhere, and both go by that. A secret that is overdue is still reported.

**Cost.** None.

**Test.** The tester's case, in `tests/cases/operators`.
