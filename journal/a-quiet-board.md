# A board that rests

2027-01-05. In force. It replaces the idle blocks of [board-timeouts](board-timeouts.md) and the urgent views of [slowest-receipts](slowest-receipts.md).

**The problem.** An idle leader made an empty block after 0.7 s, because the others' timer was always running. That is 1.4 blocks a second for weeks: 2.3 GB of disk over the guide's
25 days, and a minute for each restart. At the real mean of 111 ballots a second there was a block for every two or three, and a ballot cost 25.7 ms of CPU over all nodes, with browsers.

**Options.**

- *A longer idle timeout*, such as a minute. A dead leader then holds the first ballot for that minute, unless a second timer starts when work arrives. With that second timer, the first has no use.
- *Empty views in place of empty blocks.* The engine forgets a view only when a later block is final, so the journal would grow without end.
- *No timer until a block is due*, as in PBFT. Chosen. Gossip already brings every entry to every node, so each node can tell for itself when the leader owes a block. An idle board makes no block at all.

That took more out of the pacemaker than it put in. "Urgent" views, in which leaders proposed empty blocks at once so that voters could use a short timeout, are gone, and so is the special case for the opening.
The engine's own timeouts and its test for inactive leaders are off, since after a rest it would take any slow node for dead.

**What blocks used to do besides,** and what does it now:

| | |
|---|---|
| show that the board is well | A heartbeat twice a second, with the node's view and whether a block is due. The board is well if a quorum is in one view and four of them are calm. Asking *all* to be calm would let a liar stall a server's status, and so its work, by giving it alone an entry. |
| carry along a node that missed the last certificate | Whoever hears a heartbeat from behind sends its certificates. |
| move a restored node past its bound | Peers skip those views, with no block. Each node gets 30 such views, and one more each half hour, or a liar could keep the board turning. After 64 views without a block one is made, so that the journal is pruned. |
| finalize a block whose own votes to finalize were lost | Such a block counts as work. |
| find a failed disk | A probe file beside the journal is synced every 5 s. We had not thought of this; two existing tests hung and showed it. |

Leaders that have failed are skipped at rest only just after a block with entries. Nodes can disagree on who has failed, and three liars who joined every lone vote to skip could otherwise turn the board for ever.

**Receipt time against blocks a second.** Ballots gather for 250 ms from the last block. A block is due at once with 64 ballots, a statement, a change or a deadline, after an empty block, and from 3 s before the cutoff.
The count also bounds what censoring leaders gain. A lone ballot after a lull does not wait. The page asks three more servers after about 575 ms, which costs more than a block, so the wait cannot be much longer.

Browsers at 111 a second and a 50 ms round trip, with all eleven nodes on three cores of a crowded host. One run each, of `bench/intake.py mean:45`, with `Timeouts::gather` set as shown
(`bench/results/quiet-board.csv`). The CPU includes 30 idle seconds before the first ballot, which add about 1.4 ms.

| ballots gather for | CPU a ballot, ms | p50, ms | p99, ms |
|---|---|---|---|
| 20 ms | 18.5 | 155 | 413 |
| 100 ms | 12.0 | 176 | 332 |
| 250 ms, chosen | 10.2; and 9.1 in a longer run when the host was calmer | 252 | 458 |
| 400 ms | 9.7 | 314 | 555 |

Beyond 250 ms there is little left to gain, and the p99 nears the page's hedge. In the simulation, with nodes 40 ms apart, the board's own share of the wait has a p99 of 344 ms. With three leaders in a row who waste their views,
it is 730 to 830 ms.

**Since 2027-01-10 they gather for 100 ms.** At 250 the median receipt came just at the page's hedge, so 31% of members made further connections in a healthy vote. In the simulation, at 125 a second, p50 fell from 212 to 136 ms
and p99 from 344 to 196, for 8.2 blocks a second in place of 3.8. By the table that costs 18% more CPU at such rates, where nodes are nearly idle, and a long window's blocks take up to 2.5 times the disk.
The votes to finalize a block still have 250 ms before another block is made for them, which used to be the same setting.

**We had guessed that blocks were nearly all of the cost.** Once they were rare, nearly half of the CPU was in the kernel, much of it waking threads. So a certificate is now relayed to four peers and not ten, relayed ballots
are checked every 50 ms while they can wait, and no heartbeat is sent while votes flow. Those were measured only together, on a changing host.

A later profile at 111 a second, of three servers in a development build, found 36% of the CPU on the board's two threads, 29% on the port's, and most of the rest in passing ballots on. A quarter of all was in
putting threads to sleep and waking them, and no function of ours had more than 2%. So 8 ms would take fewer hand-overs between tasks, and no one fix.

**Left.** An idle node's files do not grow by a byte, but it still takes 2% of a core, in timers and in the servers' four heartbeats a second. Slower heartbeats far from the cutoff would be the next step; the detectors of
absence and of outages both count on their present rate.

**A test that was a draw.** `three_neighbours_that_are_always_just_in_time_cost_less_than_twice_the_healthy_time` plays one seed. Once the lab's model of the board made no idle blocks, that seed took 2.10 times the healthy time. Over nine
seeds and two speeds, one run in eighteen was over the bound with either model (at worst 2.33 with idle blocks and 2.10 without; means 48.5 and 46.5 s), as [one-scheduler](one-scheduler.md#left) already found. The cause was in the scheduler. The limit on a server's total delay follows the usual times, and when those rose a little, a
slow server fell below it without having won back any time. It was called again mid-phase with its queue full, and held one batch up for 16 s. A server now stays demoted until it is below the
limit that it exceeded. Over eight seeds and four speeds the worst run takes 1.89 times, and the test plays on the quiet board. The bound remains no guarantee.
Played again with 25 seeds and the test's two speeds, one run of 50 was over it: 2.03 times, with seed 1 ([bug 172](bugs/bug-172-two-shuffles-together.md), since fixed). A seed gives the same run each time, so only a change of the code can make the test fail.
