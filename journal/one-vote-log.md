# One vote log, and an engine that waits for no disk

2027-01-10. In force. It mends bug 912, and is the board's part of 910.

**The problem.** Commonware's engine makes a journal file for each view, and waits for every sync. A view took about 14 syncs in a row. At 10 ms a sync that capped intake at 15,800 a second, whatever the cores.
A node whose syncs took 60 ms or more worked through old views at its disk's pace, and fell ever further behind.

## Options

| option | why not, or why |
|---|---|
| Upgrade to a release with `views_per_section` | We could install none after 2026.10.0. It would also leave the engine waiting for four syncs a view |
| Files made ahead, and used again | It removes the folders' syncs only. The simulation has no such syncs, so its "before" below is this option's best case: 6 in a row, and a slow node 21 to 27 s behind after 30 s |
| Keep a journal of our own from what the engine reports | The smallest records, but it is right only if the engine reports all that it journals, in an order that replays |
| **The engine's sections in memory, one log behind them, and an outbox** | Chosen. The engine sees an ordinary disk that never loses a sync, so nothing rests on its insides |

## The design

- **The engine's sync returns at once.** It puts a barrier into one queue (`engine/outbox.rs`). Votes, certificates, the resolver's answers and what the node *learns* all go through that queue, in order.
  Certificates must too: the engine counts its own vote at once, so a certificate, a heartbeat or a receipt could otherwise carry a signature that a power cut makes it forget.
- **A block's sync is another barrier,** so it runs beside that of the vote. The engine stops when it is 1 s ahead, and after 5 s the node calls itself catching up.
- **The log** (`engine/vote_log.rs`) takes all changed sections as one record on pages of its own. Only the last record can be torn. A bad one before a good one is damage, and the journal is set aside as [before](bugs/bug-893-nothing-is-deleted-unread.md).
  A new file replaces it by a rename at each start, and after 512 KiB.
- **Old journals** are read through the library, and removed only once a log holds their votes. By reading its code, 0.5.0 takes a folder with a log for a lost journal, which is the safe way to go back.
- **The block store has one writer,** which takes all blocks and proofs that wait with one sync. Without that, a slow node needs two syncs a view however quick its engine is. A view no longer waits for the last proof's sync.

## Figures

In the simulation, with 11 nodes 40 ms apart, and work that costs no time (`simulation/slow_disks.rs`).

| each sync | a view, before | after | an entry at p99, before | after |
|---|---|---|---|---|
| 0 | 48 ms | 48 | 120 ms | 120 |
| 10 ms | 108 | 88 | 260 | 240 |
| 40 ms | 310 | 207 | 792 | 598 |

| slow nodes, among quick ones | behind within 30 s, before | after | the others' p99, before | after |
|---|---|---|---|---|
| one or three at 60 ms | 21 s, and growing | 0.36 s | 156 to 160 ms | 152 to 156 |
| one or three at 200 ms | 27 s, and growing | 1.7 s | 156 to 160 | 152 to 156 |
| three at 600 ms | 29 s, and growing | 4 s | 162 | 156 |

So slow disks never set the others' pace: reputation already skipped those leaders.

On real processes: four servers and a witness on four cores of a crowded host, 40 ms apart, in the test profile, with the lab's `slow-disk` on all five. "After" has this change and [larger blocks](larger-blocks.md), and not yet the cheaper ballots or the shorter gathering.
At 500 a second no block is large, so those rows are this change alone. Runs were in turn.

| ballots a second | added to each sync | runs | receipts at p50, before | after | the worst p99, before | after |
|---|---|---|---|---|---|---|
| 500 | 0 | 2 | 193 to 199 ms | 195 to 203 | 333 ms | 345 |
| 500 | 10 ms | 3 | 344 to 386 | 253 to 293 | 625 | 417 |
| 500 | 40 ms | 3 | 1,121 to 1,152 | 530 to 541 | 2,284 | 998 |
| 5,000 | 0 | 1 | 186 | 185 | 255 | 259 |
| 5,000 | 40 ms | 1 | 3,192 | 588 | 7,491 | 1,140 |

**With quick disks it gains nothing,** in time or in CPU. So if the slow receipts on separate machines did not come from syncs or full blocks, this does not mend them.
Two more runs at 5,000, one of each program, did not end within 100 s, and were made again. In the new program's, all five nodes crawled from the second second on. In the old one's, which came next, even the lab's encrypting took three times as long.
Other work had priority on those cores, which is the likely cause, and is not proved.

**The roofline** is two syncs a view, the leader's and a voter's, and we are at four. A vote usually finds a sync under way, for a certificate or for the vote before, and waits for that and then for its own.
Two ways remain, and neither was built, but [a third was](two-syncs-a-view.md). Syncs side by side would let a power cut tear a record that is not the last. Not syncing for certificates would let the blocks' file get ahead of every journal, unless a start took its last finalization from that file.

## Upgrades and power cuts

- A case upgrades nodes of 0.5.0 one at a time, so that their peers would notice a lost vote. 0.4.0 has the same library, and was not run.
- The simulation cuts the power with votes in the outbox (`power_cuts_on_slow_disks_make_no_node_contradict_itself`), and at every step of the log.
- Real nodes ran on a FUSE file system that loses or tears what was not synced, with syncs of up to 40 ms. The outside checker speaks only version 4, so the lab was client and judge.
  In a vote of 3,000 there were 95 cuts, 7 times of all eleven. Every promise held, and no journal was called damaged, old or lost.

## What went wrong

- The outbox's steps held the network, which held the outbox, so a stopped node leaked. The simulator's check of references found it. The queue now belongs to the task that empties it.
- A log of 2 MiB failed the test of a returning node's memory, in which the simulated disks count. The limit stayed, and the log shrank.
- The log grew and shrank by 512 KiB, where the old files had taken a steady amount. So a server with 200 kB to spare ran out of room, in the case of bug 683. A new log is now filled with zeros once the old one is gone.

Each of the three mutations that let a vote or a failed sync through was seen to fail its test.

**Tests that went** with `engine/section.rs`: three, of the library's files after failed and torn writes. `a_power_cut_in_any_write_or_sync_leaves_all_that_was_synced` and the outbox's test take their place, and the rehearsals on bad disks are unchanged.
