# Bug 115: a node whose data disk hung said "ready", with none of the ballots

2027-01-06. In force. Fixed.

A tester of the core made one node's syncs hang, cast 20 ballots, and left the board idle. The node had none of them, was ready, and told a voter that there was no ballot.

**Cause.** Certificates went on arriving, so the board looked well. A node counted as behind only after 100 views.

**Fix.** A node that has lacked a final block for 5 s, and has applied none in that time, is catching up. One that is slow and still moves is bug 47.

**Test.** `a_node_that_cannot_apply_a_final_block_stops_calling_itself_voting`. Run again, the first case gives 503 for both `/readyz` and the look-up.

**Cost.** A node that takes over 5 s for one block turns members to other servers meanwhile.

The test first held a lock that every call of its app needs. In one run that stopped the node before it heard of the final block, and the test hung. It now holds up only the applying of a block, as a hung disk does.
