# Bug 134: single ballots are slow with three nodes down

2027-01-06. In force. Fixed.

**How it showed.** A tester of the board killed three nodes, with 60 to 100 ms between nodes, and cast ballots 2 s apart. Ten of sixteen receipts took over 2 s, and one 3.5 s, where 1 s and 2 s are promised.
With no node dead they took 0.4 s at most. No ballot was lost. The fix of [bug 46](bug-46-half-failures.md) neither caused nor cured it.

**The cause.** A block with entries that was not final 250 ms after its proposal counted as work for another (`board/demand.rs`). Its leader counted from one hop earlier than the others.
So when three hops took over 250 ms and two did not, that leader alone made the next view due. The block became final a moment later, but a view that is due never rests again, and the node voted to nullify it.
With three nodes down, the next ballot's block needed that node's vote. The others waited out their timeout, blamed a healthy leader, and lengthened the timeout.

**The fix.** Those 250 ms now count from the block's certificate, which all nodes see at about once, and after which it needs only one more hop. Entries that wait for a block gather as before.

**Test.** `single_entries_are_final_within_two_seconds_with_three_nodes_down`, in the simulation. Entries waited up to 3.5 s, and now 0.63 s.
The tester's case, played once more with real processes, gave 1.5 s for the first ballot after the three died, 0.8 s for one other, and about 0.4 s for the other fourteen. The first is still over the 1 s that 99% must meet.

**The cost.** When votes to finalize are lost, the block that makes up for them comes up to two hops later.
A node could still nullify a view alone if votes to finalize took about 250 ms, which was [bug 156](bug-156-a-late-finalization.md).
