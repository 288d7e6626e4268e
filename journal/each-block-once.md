# A ballot's cost in the nodes: each block once, filters, and a shared check

2027-01-10. In force.

**The problem.** With the library's clients a ballot cost the eleven nodes 0.7 ms, of which the curve arithmetic was a sixth. A study counted 0.3 ms that could go, if each ballot were parsed, hashed and looked up once.
Part of that work lies on a view's critical path, and grows with the block and with the inputs.

**Method.** 120,000 ballots with full comments at 8,000 a second, on nine servers and two witnesses 40 ms apart, in the development profile. `perf` sampled all nodes for 8 s, twice for each build, in turn. The host's load was over 100, so only CPU time is given.

| ms of CPU a ballot, over all nodes | before | after |
|---|---|---|
| all | 0.713, 0.750 | 0.673, 0.708 |
| the inputs' indexes | 0.057, 0.058 | 0.014, 0.014 |
| BLAKE3 | 0.088, 0.091 | 0.067, 0.068 |
| the allocator | 0.047, 0.051 | 0.057, 0.061 |
| maps and the pool | 0.050, 0.053 | 0.049, 0.052 |
| the kernel | 0.156, 0.163 | 0.167, 0.175 |
| judging a block, on one server, in µs a ballot | 3.1 | 1.4 |
| applying a final one, likewise | 4.2 | 2.9 |

**So the gain is 6%, where the study counted 0.3 ms, or a third.** The steps that a view waits for take 40% less.

| change | gain by itself |
|---|---|
| A Bloom filter before each bucket of the indexes | Most of the second row. A search for an absent key walked one cache line for every 10 inputs of its bucket, so 7 of them in each index at full turnout. That was one cost that grew with the inputs. It takes 0.6 bytes a slot: 1.5 MB at 2.4 million, and 32 MB at 52 million |
| A block is tried once, and its `Transition` is kept | Applying blocks to drafts fell from 5.5% of a server's CPU to 1.4%. The write lock now covers only the append |
| A block keeps its leaves | The leaves were hashed for the block, its section and its receipts. With the last change, this is the third row. We did not part the two |
| One map of members in the pool, for ten | None. Its first form allocated a `Vec` for each ballot, which is the fourth row. It is a `SmallVec` now, and was not measured again |
| A member's ballot joins the next check of relays | With browsers at 1,200 a second, three servers spent 598 samples on checks before and 426 after: 0.05 ms a ballot, taken off the port's threads. The study counted 0.2 ms. Beside five connections a member it was lost in the noise: 3.0 and 3.3 ms before, 3.4 and 3.3 after |

The shared check delays a ballot by up to 16 ms. So it is used only while 64 ballots wait or more, and not from 250 ms before the close, since a ballot that is in no pool holds up no word.
A forgery makes the batch's relays be checked twice, which is a sixth of a node's work, and sends the members' ballots to be checked alone.

**The pool's quota** was two blocks, or 5,800 ballots a server. At 50,000 a second, with receipts after half a second, the busiest server has about 6,000 waiting. It is now 4 MiB for a server's own queue and 6 for a peer's, whatever a block holds.
Three liars can so fill 18 MiB of a node, and about twice that with the maps.

**What is left** is flat. On one server, checks are 24%, waking threads 12%, the links 8%, reading the roll 3%, and nothing else is over 3%. A node spends 61 µs on a ballot, so 50,000 a second take three cores.
The floor is the checks, 15 µs. The next step would be fewer, larger messages between nodes, at a price in delay.
