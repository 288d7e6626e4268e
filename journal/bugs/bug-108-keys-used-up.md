# Bug 108: eight lost proposals used up every one-time key

2027-01-06. In force. Fixed.

**How it showed.** With all nodes running, `propose` said that too few servers have a key. By the code that lasted for half a year. A tester of the operator's tools found it.

**The cause.** The organiser counts a key as taken once it is in a proposal. A node that never heard of that went on offering the same eight.

**The fix.** If all that over T nodes offer is taken, `propose` asks whether it may tell the nodes of one such proposal, and waits for the new keys. A key is never used again, since a lost proposal may have arrived somewhere.

**Test.** `tests/cases/proposals/bug_108_a_healthy_federation_takes_a_round.py`, which is the tester's case, failed before the fix. A tester of the fix found that its first version sent that proposal unasked,
and on one node's word. The case now also checks that a no sends nothing.

**The cost.** That `propose` takes up to 12 s longer, and the nodes list the lost proposal as "fetching" until it is over.
