# Bug 91: a restored node refused every new round

2027-01-06. In force. Fixed.

**How it showed.** After 256 proposals in a year, it answered that too many wait for its approval. A tester of the operator's tools found it.

**The cause.** It heard of them all again, and counted those that were over against its limit.

**The fix.** Proposals that are over have a limit of their own. A node keeps at most 1,024 of both kinds that it never approved, so a stolen key still cannot fill the disk.

**Test.** `a_restored_node_takes_a_new_round_after_a_busy_year` failed before the fix. The tester's script passes.

**The cost.** A few more megabytes at worst.
