# A view at the peak: less to do for each ballot

2027-01-10. In force.

**The problem.** [Nine 8-core servers 40 ms apart](version-5-on-separate-machines.md) counted about 34,000 ballots a second, where 50,000 were asked, and were 57% idle. A full view took 270 to 300 ms.

**The model.** A view of n ballots takes two hops and n times c. There c is what one ballot adds to the chain from the leader's build to a voter's sync, each step of which runs on one thread.
A block holds 11,600 ballots, so the most a second is 11,600 / (45 ms + 11,600 c). On those machines c was 21 µs: 9 to build, 3.5 to send and assemble, 3 to check, 2.5 to store twice, and 3 that no timer covered.
50,000 a second need c under 16 µs, and receipts within a second need it well under that. A smaller c also makes blocks smaller, and those stay in the caches.

## The roofline, for a ballot of 357 bytes

| on each node | needed | allows a second |
|---|---|---|
| a signature, a proof and the points, in batches with IFMA | 10 to 15 µs | 530,000 on 8 cores, and 130,000 on a witness's 2 |
| all that a server did, with a quarter of the members | 38 µs | 210,000 on 8 cores |
| its link, in | 357 bytes relayed, and its name | 340,000 at 1 Gbit/s, and 34,000 at 100 Mbit/s |
| a server's link, out, for a ninth of the members | ten relays and a receipt, so 560 bytes a ballot | 220,000 at 1 Gbit/s |
| the leader's link, within the view | ten names: 330 bytes before, and 90 now | at 1 Gbit/s, 2.6 µs of c before, and 0.7 now |
| the format, if c were 0 | | 258,000 |

So the limit is about 200,000 a second, and the cores were never what stood in the way.

## What the profile said

`perf` with call graphs, on one of four servers and a witness at 50,000 a second, in the development profile.

**We had suspected the pool's lock. That was wrong:** the leader computed for 40 of the 48 ms that a build took. The largest symbol was BLAKE3's compression of a single block, at 13% of the node.
That is 5 µs a ballot, in short hashes made one at a time. The rest was cache misses, in pieces of 0.2 to 0.5 µs. The leader also looked up, cloned and tried each ballot of the two blocks that were not final yet.

| step | change | why |
|---|---|---|
| 1 | Leaves, branches and plain digests are hashed 16 at a time (`crypto/hash_each.rs`) | A ballot takes one single compression for each hash, where it took three to six |
| 1 | A queue names its members, so the leader passes over pending ballots unseen | One or two blocks of them lie ahead of the new ones |
| 1 | Before the close, a large block leaves out what the leader was given in the last 40 ms | Voters cannot have those yet. The slow build had hidden that wait, which is probably why a view took two round trips at 20,000 a second |
| 1 | The pool is pruned only at the heads of its queues | Each second, all of it was tried under its lock, and past capacity it holds 100,000 |
| 1 | Blocks share their entries, and go to the disk with one copy | |
| 2 | A ballot's name in a block is its member and a tag of 4 bytes | See the leader's link. The tag depends on the block, so nobody can prepare a collision. One by chance costs a view |
| 2 | The pool is one map by member, where it was three | One miss for each operation. The leader no longer asks it what gossip has spread, and a voter asks twice and not three times |
| 2 | A compact block leaves before its leader's syncs | It binds nobody, and voters assemble it meanwhile |
| 2 | Applying a final block frees the pool's lock after every 512 ballots | A build or a check may be waiting |
| 3 | After voting for a block of half a MiB or more, the next leader builds on it at once (`board/engine/ahead.rs`) | It waited 55 to 65 ms for the slowest of the quorum, which is as long as a build. It uses that block only if it is full, or saves half of the time by which it is stale |

## On separate machines

Nine servers of 8 cores and two witnesses of 2, 40 ms apart, with release builds and other work of the same day. One run each.

| build | offered a second | counted | a view | build; check; apply, on a quick server | receipts |
|---|---|---|---|---|---|
| before | 50,000 | 34,000 to 40,000 | 265 ms | 127; 41; 52 ms | p50 6.3 s, p99 39 s |
| steps 1 and 2 | 50,000 | all 3 million, and sealed on time | 132 | 33 to 41; 13; 24 | 99.4% within 0.8 s, by the servers' own histograms |
| steps 1 and 2 | 80,000, twice | 50,000 to 55,000, throughout | 184 | 48; 19; 35 | |
| steps 1 and 2, syncs of 10 ms, three servers at half speed | 20,000 | all | | | p50 365 ms, p99 574, worst 1,121 |

The run at 50,000 was stopped before its judge had the clients' own times. Those at 80,000 were sealed 34,108 and 20,287 short. In the second, which was judged, all of those were still in the queue of one player that ran 15 s late.

So c fell from 21 µs to 13. At the ceiling the servers are still 57% idle, and the witnesses 85% busy. A quorum waits for its slowest member, and some servers lose a third or more to their hosts.
That is a quarter of the limit. What stands in the way is the 13 µs, and the 4 MiB that a view can carry.

**Step 3 has not been timed.** By those metrics it should take a full view from 184 ms to about 135, and the ceiling to about 70,000. Nor were steps 1 and 2 timed apart, or their changes one by one: no quiet machine was free.

## Not built

| | why |
|---|---|
| Proposing ahead, by the engine's `Handoff` | `Handoff::Vote` lets a leader who equivocates spoil the next one's view. Step 3 gains the build's time with no change that a peer could use. We had first dismissed all building ahead as worth one hop, until the metrics showed how long a quorum takes |
| The steps of a view on several threads | The relays' checks share those threads, witnesses have two cores, and a join waits for whichever core the host has taken away |
| Keeping each ballot's leaf and digest from the pool | Counted: 1.2 µs of c. A proposal, the pool and the lab's liars would all carry a new type. It is the next step |
| Appending inputs outside the state's lock | A reader could find a ballot absent and then its member present, and sign a refusal of a ballot that counts |
| Trusting the pool that a ballot is still admissible | Counted: 0.7 µs. Validity would then rest on the pool, which does not track randomness |
| Sending the leader's newest ballots whole | For the busiest server that is 125 kB to each of ten peers, and a check of each at every voter, all within the view |

**A false start.** Our first timing of step 1 showed views a third longer. The host was compiling at a load of 80, and the nodes waited for memory and for cores. We gave up timing there.
