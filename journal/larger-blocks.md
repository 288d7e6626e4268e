# Blocks of 4 MiB, filled as far as a view has time for

2027-01-10. In force.

**The problem.** A block of 1 MiB holds 2,903 ballots with full comments. So views of 86 ms allow 34,000 a second, and views of 223 ms allow 13,000, on any cores.

**The format** now allows 4 MiB and 65,536 entries. The same limit serves for older records, whose nodes certified nothing larger. Both rose together, since a leader counts only bytes across its sections.

| how a leader fills a block | why not, or why |
|---|---|
| As far as the format allows | Not run. The timeout is three times what views have lately taken. After a pause the first block would be many times the last, and 4 MiB of digests alone take 300 ms to ten peers at 100 Mbit/s. So honest leaders would be skipped just when there is a backlog |
| Twice its parent | One small block from a liar starts it again, and it knows nothing of the links |
| A timeout that grows with the block | A voter learns the size only when the block comes |
| **The board's recent throughput, times half a timeout** | Chosen (`Pacemaker::room`). It is never under 1 MiB, and a failed leader or a lull sets it back to that |

**Figures,** in the simulation, for a backlog of 100,000 on four nodes that send their blocks whole (`simulation/large_blocks.rs`). No view was lost.

| links | thousands of entries in each block | time | at 1 MiB, by arithmetic |
|---|---|---|---|
| wide, 120 ms apart | 3.1, 4.7, 7.0, 10.3, 12.6, 12.6, … | 1.4 s | 3.9 s |
| 100 Mbit/s, 40 ms apart | 3.1, 3.1, 4.7, 5.4, 7.2, 8.7, 11.1, 12.6, … | 3.3 s | 4.0 s; the link alone takes 2.7 |

**Small servers.** The cache of blocks and a peer's unread blocks keep their sizes in bytes, and gossip and answers with history their old limits. The queues to one peer may hold 31 MiB, where they held 18.

**What it broke.** A node on a line of 100 kB/s no longer caught up with 10 MB in four minutes. Its 10 blocks had become 4, so the gap counted as near, and it asked several peers at once for one of 3 MiB. Nor does such a block arrive within the 32 s that an answer had.
Now what a node missed before its start comes as history. A peer says how long its answer is, and the wait grows with that, so a liar can make it four times as long. A node that is running still asks several peers for one missing block.

A reader's usual limit on a page of blocks rose from 3 to 6 MiB, since an honest page can now be that long. Two tests held the old limit: one asserts the new, and the other's liar pads twice as much.

**Where it does not help.** Views of over 500 ms leave no time by this rule, so blocks stay at 1 MiB even if syncs, and not bytes, make them slow. On five real nodes 200 ms apart, with syncs of 200 ms on all for 8 s, 3,600 ballots a second were too many.
With no `auto_extend` and a closing period of 3 s, 18,146 of 50,000 then missed the cutoff. With an allowance all were counted, blocks reached 1.97 MB once the disks were quick, and an auditor verified the record. The old program was not run on this.
Fitting a view's time as a fixed part and a part for each byte would let blocks grow there, and [now does](two-syncs-a-view.md#room).
