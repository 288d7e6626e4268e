# Bug 135: after a spell of hung disks the board stays slow

2027-01-06. In force. Fixed.

**How it showed.** A tester of the board made the syncs of four nodes at a time hang, for 70 to 100 s, and then left three hung. Ballots begun over 15 s later took up to 7.2 s, where 2 s are promised.
Three hung disks with no such spell cost 0.33 s. No ballot was lost.

**The cause.** The spell stretches the timeout. The first fix of [bug 103](bug-103-slow-after-a-bad-spell.md) starts it afresh when a quorum answers pings again, but a node whose disk hangs answered them all along.
So the probe saw no outage, and a hung leader got the stretched timeout, which shrinks only by a fifth for each block.

**The fix.** A node answers pings only while its disks are quick (`board/probe.rs`). While pings come, it syncs a small file beside its journal and one beside its blocks, once a second.
If those take over a quarter of the usual timeout, or have not ended by then, it is silent until they are quick again. A spell of slow disks is then an outage like any other, and a hung leader gets no stretched timeout.
While all disks are slow no quorum answers, so the timeout grows as before. Only timeouts depend on this, and no file of votes or blocks is touched.

**Tests.** `entries_are_final_within_two_seconds_after_a_spell_of_hung_disks`, in the simulation. Entries waited up to 14.5 s, and now 1.7 s.
`a_board_goes_on_while_all_disks_are_slow_and_is_quick_afterwards_despite_three_wasteful_leaders` has syncs of 0.2 to 3 s on every node.
The tester's case, played once more with real processes, gave 0.8 s at most for ballots begun 15 s after the spell.

**The cost.** Two small syncs a second on each node, while any peer's timeout is stretched or a liar sends pings. Disks whose syncs take about 250 ms can seem to recover again and again, and each time the timeout has to grow anew.
