# Bug 134: single ballots are slow with three nodes down

2027-01-06. In force. Open.

**How it showed.** A tester of the board killed three nodes, with 60 to 100 ms between nodes, and cast ballots 2 s apart. Ten of sixteen receipts took over 2 s, and one 3.5 s, where 1 s and 2 s are promised.
With no node dead they took 0.4 s at most. No ballot was lost. The fix of [bug 46](bug-46-half-failures.md) neither caused nor cured it.

**The cause.** A block with entries that is not final 250 ms after its proposal counts as work for another (`board/demand.rs`). Its leader counts from one hop earlier than the others.
So when three hops take over 250 ms and two do not, that leader alone makes the next view due. The block becomes final a moment later, but a view that is due never rests again, and the node votes to nullify it.
With three nodes down, the next ballot's block needs that node's vote. The others wait out their timeout, blame a healthy leader, and lengthen the timeout.

**Test.** `known_issue_134_single_entries_are_final_within_two_seconds_with_three_nodes_down`, in the simulation, where entries wait up to 3.5 s.
