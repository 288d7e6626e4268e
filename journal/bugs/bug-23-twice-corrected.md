# Bug 23: a replaced round opens beside the right one

2027-01-06. Replaced by [founding-a-register](../founding-a-register.md).

**How it showed.** After two corrections in a row the first round stayed approved, and opened. A reviewer of the commands found it.

**The cause.** Approving removed only the round that a proposal named.

**The fix.** `approve` follows the chain of corrections to its end, and removes before it marks the approval. The chain must be whole on the nodes, so `propose`
first sends them any earlier correction that they may have missed, and skips one that they refused.

**Tests.** `the_last_correction_removes_the_first_round_though_no_node_heard_of_one_between` failed before the fix, and
`approving_the_last_of_several_corrections_removes_the_first_round` has the plain case. The script now passes. No test has a correction that the nodes refused.

**The cost.** `approve --json` gives `removed` as a list.
