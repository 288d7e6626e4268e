# Bug 761: removing a missed round took the node off its register

2027-01-09. In force.

**How it showed.** Testers of the core and of the operator's tools kept a server down through the first vote, and removed that round with its record before they started the node.

**Cause.** The node had never seen the round begin, so it took the removal for calling the register off.

**Fix.** A round whose record was shown does not call its register off: the record proves that the board ran.

**Test.** `tests/cases/operators/bug_761_…`.

**Cost.** None.
