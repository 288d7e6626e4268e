# Bug 94: receipts are slow when nodes are far apart

2027-01-06. In force. Open.

A tester of networks with delay measured these, with no fault. The promises are 1 s at p99 for a receipt, and 1 s for the seal.

| one way between nodes | receipts at p99 | the seal |
|---|---|---|
| 40 ms | 0.54 s | 0.32 s |
| 100 to 200 ms, with a closing surge | 1.1 s | 1.5 s |
| 250 ms | 2.0 to 2.2 s | 1.7 to 2.0 s |

There is no fix. A receipt takes a relay and three steps of consensus, and waits for the view before. `known_issue_94_entries_are_final_within_a_second_when_nodes_are_250_ms_apart` shows that the board alone takes 1.5 s at p99.

With three nodes dead as well, a tester saw 10 of 85 sparse ballots take 2 to 4.6 s. Most of that was [bug 156](bug-156-a-late-finalization.md). What remains in the simulation is 1.3 to 1.9 s when dead leaders get a trial,
and one wait of 3 to 4 s soon after the distance has grown from 20 to 240 ms, while the timeout follows it.
