# Stand-ins from the far side, and three smaller waits

2027-01-08. In force.

Runs on separate machines showed four wastes. No rule of safety changed. The figures below come from the planner, the seeded simulation and the core's tests, and none from separate machines.

## The seats of failed neighbours

With servers 2, 3 and 4 lost in phase two, servers 5 to 8 had seven seats in nine batches, and 0 and 1 had four. Stand-ins came in the order of the ring, so every orphaned seat went the same way.

The busiest survivor's seats in 36 batches, counted by a script:

| order of stand-ins | three neighbours lost | worst three | one lost |
|---|---|---|---|
| the ring's | 28 | 28 | 20 |
| forwards and backwards in turn | 28 | 28 | 18 |
| chosen greedily for each batch, against every loss of one or of three neighbours | 26 to 27 | 28 | 21 |
| **the far side first, then either side in turn** | **24**, which is even | 28 | 20 |

We had begun to write the greedy planner, and [thought before](what-keeps-the-targets-out-of-reach.md) that an even share needs agreement on who has failed. Trying all 120 fixed orders showed otherwise.
For 3 to 21 servers, with T about a third or a half of them, this order is never worse than the ring's when T neighbours fail. Most losses of three that are not neighbours still leave somebody seven seats.

We did not plan anew by who seems absent, which would be even for every loss. A liar that sends heartbeats to only some could then make honest servers disagree on who stands in for a third, again and again.

Simulated seconds from the cutoff, for nine batches and shuffles of 1 s, with the loss at the first accepted shuffle of phase two (one seed):

| lost | none | 2, 3, 4 | 7, 8, 0 | 3, 4 | 0, 1, 5 | 1, 4, 7 | 4 |
|---|---|---|---|---|---|---|---|
| before | 25.8 | 34.5 | 34.5 | 31.1 | 32.5 | 31.0 | 28.6 |
| after | 25.8 | 32.6 | 31.7 | 29.8 | 31.9 | 31.0 | 29.0 |

So three neighbours cost a quarter less. That cannot turn the 49.7 s of 2.4 million ballots into the target's 30, since the healthy round took 35.5.

An old test then failed. Phase two is planned without the servers that were skipped in the *last* step of phase one, and the middle one of three is now never next in line there. A skip at any step counts now, unless the server judges a shuffle of the last step.

A second old test failed too: of three liars who offered false tallies, one was accused but not named when the round ended. The result was right. We did not trace that run.
By the code, the last accuser is called a block after the first, and vouches for the true output can win that race. A server that is judging a rival output now holds those vouches back, for at most 1.5 s and once in a round (`mixer/naming.rs`), and the test passes unchanged.

## Late batches

At 12 million ballots the late batches were done after 9 s, but for those of a thin server, which took 20. All of phase two waited. For late batches alone, a speed below the usual one is now squared.

| believed speeds | seats of the slow servers, of 36, before | after |
|---|---|---|
| 2, 2, 1.7, 1, 1, 1, 0.45, 0.45, 0.15, which give about that run's seats | 2 | 0 |
| four of 1, five of 0.66 | 15 | 10 |

That should save up to 11 s of 91, but **only the seats were measured.** A simulated round of 980 members has four late batches, which the slow did not get before either: 8.1 s with and without.
Leaving the slow out altogether would lose almost half the capacity in the second row. No claim to be fast counts for more than it did.

**Tried and dropped:** fetching the blobs of the comments' late batches ahead of the answers' phase two. On simulated thin links, three seeds took 11.9 s before and 12.1 after.
The simulation weighs a late blob like a full one, so that is weak evidence. But in the real run the comments' phase one ended at 124 s, a minute before the answers were out, and moving it forward would delay them.

## Relays

A member asks a second server after 300 ms, which is about when the receipt comes, so nodes got each ballot 1.63 times. That a peer has relayed a ballot proves little, since a liar may have told nobody else.
That it is in a valid proposal shows that a leader has it. The second server now holds such a ballot back for 1 s, and relays it only if it is still undecided. From the close on it holds nothing back in this way, so the closing surge gains nothing.

In the core's test, the second server relays 0 of 300 ballots if their block becomes final. If a lying leader showed it to nobody else, it relays all 300 after that one second, outside the ration for repeats.
A ballot that still waits for a proposal is relayed twice as before, so the real factor will lie between 1 and 1.63.

## The lab's browsers in a series

They [all connected at the opening](a-meetings-timeline.md#a-series-receipts), and were dropped as a flood. Now they arrive as in a single round, and hold `/v1/opening` open at T + 1 servers until it names their round.
They need the manifest first, so the lab's chair leaves them `think_s` and 2 s more before the opening, which counts in `call_to_verified_s`. They wait for all T + 1 answers, where a real page needs one.
This changes what is measured, and nothing for members: a room that wakes its phones at the chair's word still waits.

Two votes of 4,000 browsers in 10 s, from one address and all on five cores of a busy host, had receipts in 1.3 s at p99, and all the nodes' logs mention a flood once.
**The gain is not measured:** that workload was not played before the change, and the one that took 2.5 s, with 15,000 browsers, has not been played since.
