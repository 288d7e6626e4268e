# Bug 135: after a spell of hung disks the board stays slow

2027-01-06. In force. Fixed.

**How it showed.** A tester of the board made the syncs of four nodes at a time hang, for 70 to 100 s, and then left three hung. Ballots begun over 15 s later took up to 7.2 s, where 2 s are promised.
Three hung disks with no such spell cost 0.33 s. No ballot was lost.

**The cause.** The spell stretches the timeout. The first fix of [bug 103](bug-103-slow-after-a-bad-spell.md) starts it afresh when a quorum answers pings again, but a node whose disk hangs answered them all along.
So the probe saw no outage, and a hung leader got the stretched timeout, which shrinks only by a fifth for each block.

**The fix.** A node's answer to a ping says how quick its disks are (`board/probe.rs`). While pings come, it syncs a small file beside its journal and one beside its blocks, once a second.
They are quick if that takes a quarter of the usual timeout, lagging if it takes up to the whole, and otherwise slow. A quorum is counted for each of these paces, and the last is the old test of the links alone. A spell of slow disks is then an outage like any other, and a hung leader gets no stretched timeout.
While all disks are slow no quorum is quick, so the timeout grows as before. Only timeouts depend on this, and no file of votes or blocks is touched.

**A first repair brought bug 103 back.** In it a node whose disks were not quick did not answer at all. A tester of that fix gave one node syncs of 140 ms, and left three others dead after a spell of cuts.
No quorum ever answered again, and receipts took 23 to 42 s, where they had taken 4 to 6 s. Hence the three paces.

**Tests.** `entries_are_final_within_two_seconds_after_a_spell_of_hung_disks`, in the simulation. Entries waited up to 14.5 s, and now 1.7 s.
`a_board_goes_on_while_all_disks_are_slow_and_is_quick_afterwards_despite_three_wasteful_leaders` has syncs of 0.2 to 3 s on every node.
`a_spell_of_cuts_is_over_within_ten_seconds_with_three_nodes_down_and_one_lagging_disk` and its sibling for hung disks waited up to 24 s with the first repair, and now 7.4 s.
The tester's case, played once more with real processes, gave 0.8 s at most for ballots begun 15 s after the spell.

**The cost.** Two small syncs a second on each node, while any peer's timeout is stretched or a liar sends pings. Disks whose syncs take about 250 ms or 1 s can seem to recover again and again, and each time the timeout has to grow anew.
A disk whose probes always take over a second cannot be told from a hung one, and counts as a fault here.
