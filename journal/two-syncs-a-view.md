# Two syncs a view, and blocks that grow on slow disks

2027-01-10. In force. It finishes [one-vote-log](one-vote-log.md) and [larger-blocks](larger-blocks.md). Figures are from the board's simulation, in which work costs no time.

## Syncs

A view needs the leader's sync and a voter's, and waited for four. The engine journals each certificate, and a vote follows one closely: a proposal follows the notarization, and a voter's check ends just after the finalization has come.
So each vote found a sync under way.

| option | why not, or why |
|---|---|
| Syncs side by side | A record could say how far the log was synced, which tells a torn one from damage. But Linux reports a failed write once for each open file, so the wrong sync could take the error. Many disks would also run them in turn |
| No sync for certificates | The blocks' file could get ahead of the journal, which is how a node notices an old journal |
| **Put off a sync that no vote waits for** | Chosen. It waits for as long as the last sync took, and 50 ms at most. The next leader's vote to finalize does not hurry it either. What is synced, and what waits for it, is unchanged, and disks under 2 ms never see it |

| each sync | a view, before | after | an entry at p99, before | after |
|---|---|---|---|---|
| 0 | 48 ms | 48 | 120 ms | 120 |
| 10 ms | 88 | 68 | 240 | 190 |
| 40 ms | 207 | 144 | 598 | 448 |

At 40 ms it is 2.4 syncs, probably since the next leader's block still meets the sync of the last one's proof. Nodes with syncs of 200 ms stay within 1.9 s of the others.

Real nodes then ran on the file system that loses or tears what was not synced, with syncs of up to 60 ms. In four votes there were 589 cuts, 49 times of all eleven, and 906 failed calls. Every promise held, and no journal was called damaged or lost.

## Room

A leader took what the board had carried in half a timeout, and at most in 500 ms. So a view of 600 ms never had more than 1 MiB, even if syncs and distance took all of that time.

Timing the parts that depend on bytes would be the most exact, but a lying leader could shorten those by sending its block early, and so make honest ones take too much. `board/room.rs` uses only what is known to be fixed: two syncs, or the usual view of a small block.
If that is a quarter of a view or more, the next block may be up to half as large again, as far as the rest would fill 85% of the timeout. Growth by itself, with no such evidence, would hold thin links at the edge of their timeout for nothing.

A backlog of 100,000 on four nodes 200 ms apart:

| each sync | thousands of entries in each block | time | 32 blocks of 1 MiB, by arithmetic |
|---|---|---|---|
| 150 ms | 3.1, 4.7, 7.1, 10.6, 12.6, … | 6.7 s | 18 s |
| 200 ms | 3.1, 4.7, 4.6, 6.9, 6.8, 10.2, 10.0, 12.6, … | 9.7 s | 24 s |
| 400 ms | 3.1, 4.2, 3.1, 4.7, 7.1, 10.6, 12.6, … | 20 s, and four views lost | 40 s |

With syncs of 150 ms and whole blocks on links of 2, 4 and 8 MB/s, blocks settle at 3.1, 6.0 and 12.0 thousand, and no view is lost.

## Memory

`a_node_grows_by_under_eight_bytes_for_each_block` counts what the end of a simulated node frees: 807 kB after 500 blocks, and 805 after 3,000. The store has [its own test](bugs/bug-37-a-long-absence.md), of 216,000 blocks.

Four real boards in one process (`board_bench --nodes 4 --blocks 216000`) held 14.1 MB each after 18,000 blocks, 16.9 after 72,000 and 17.6 after 144,000, which is four hours' worth. We stopped it there, to free the host.
So the second half grew by 10 bytes a block. That is resident memory, with the allocator's waste, and we did not find what it is. A whole node, with its ledger and its port, has still not been run for so long.
