# Bug 156: single ballots are slow between distant nodes, with three down

2027-01-06. In force. Fixed.

**How it showed.** With nodes 230 to 250 ms apart and three dead, a tester of the board saw 10 of 85 receipts take over 2 s, against none of 31 on `97f643a9`. No ballot was lost.

**The cause.** The fix of [bug 134](bug-134-a-lone-vote-to-nullify.md) moved that bug from one distance to another. A block that is not final 250 ms after its certificate makes the next view due.
When one hop takes about that long, this happens at a few nodes only. They timed out alone, and their votes were missing from the next ballot's block.

**The fix.** A view that was due only for that reason rests again when the finalization comes, unless its leader has proposed, its timer has run out, or more peers are busy with it than can be faulty.
That changes only when a node votes to nullify, and happens at most once in a view.

| in the simulation, 240 ms apart | waits of 2 s or more, of 261 | the longest |
|---|---|---|
| `97f643a9` | 0 | 1.9 s |
| before this fix | 21 | 4.5 s |
| now | 2 | 3.2 s |

Those two come just after the distance has grown from 20 ms, and after a rest of 6 s. Such a rest makes the timeout go by earlier small blocks again ([bug 46](bug-46-half-failures.md)), which is the likely cause.

**Test.** `single_entries_are_final_within_two_seconds_with_three_distant_nodes_down`. The tester's case, played once more with real processes, gave 3 s for the first ballot after the three died,
and 0.8 to 1.7 s for the other 29. That first one remains [bug 94](bug-94-distant-nodes.md).

**The cost.** If an entry comes just before the late finalization, the view's timer starts again, and a bad leader has up to one short timeout more.
