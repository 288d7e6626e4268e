# What a silent leader costs, and who is skipped

2027-01-10. In force. It adds to [slowest-receipts](slowest-receipts.md).

**The question.** With three of nine servers silent, 2,200 phones a second waited 1.8 to 2.1 s at p99, and with one silent in a meeting 1.25 s. How much of that is the board's?

Real nodes, 40 ms apart, read from one live server's metrics each second. One run each.

| | a view, before and after the fault | views lost at the fault | each later turn of a silent leader | a live server's CPU |
|---|---|---|---|---|
| three of nine cut off, one core each | 51 to 53 ms; 51 to 57 | 256 ms in all | 24 ms | 0.5 of its core; 0.8 |
| a meeting whose busiest is cut off at the peak | 52; 56 | 93 ms | 26 ms | 0.5; 0.86, in the surge |

**So the board adds a quarter of a second once, and then next to nothing.** The rest passes before a live server has the ballot. Only a shorter timeout could cut that quarter, and at 205 ms it is already four views. We left it.

## Three changes to who is skipped

All change only when a node votes to nullify, which is always safe. No more than three leaders are ever skipped.

1. **No trial for a leader that has voted for no block in a whole rotation.** Each trial of a silent node held ballots up, and each that it failed put the next off, to 128 rotations.
   We first asked only for a sign of life. A node that was still catching up then failed its trial, and after a minute's silence it led again only after 33 s. With this rule it is 2.2 s after 17 s of silence, and at most eight rotations however long that was. Its votes count at once, as before.
2. **A node forgives a leader that it skipped, if more peers voted for its block than can be faulty.**
3. **Of the leaders that have failed, those not seen for three views are skipped first.**

The second and third came from a failure. With the first, `three_nodes_that_half_fail_hold_entries_up_for_less_than_a_second` took 1.18 s. The old rule failed it too, once the tasks woke in another order, so the fault was old.
Nodes that had failed in an earlier spell, and were sound now, held the three places. Some nodes skipped them and some did not, so with three others down they lost their views, and were blamed again. Each such failure doubled the timeout.

| rules | seeds | with a wait of over 1 s | the longest, ms |
|---|---|---|---|
| old | 0 to 31 | 2 | about 2,000 |
| 1 and 2 | 0 to 31 | 1 | 1,246 |
| 1 and 2, and no blame if this node voted for the block and a peer skipped it | 0 to 31 | 0 | 878 |
| **1, 2 and 3** | 0 to 31 | 0 | 786 |
| old | 32 to 55, not used to choose | 4 | 1,582 |
| **1, 2 and 3** | the same | 0 | 920 |

The second row passed the test's own four seeds, and we nearly stopped there. The third was dropped since a liar could stay unblamed by showing its block to six nodes, while an accomplice skips it.
Rule 2 needs an honest node that did not skip the liar, and that node blames it for the next view that it wastes.

## Left open

- **[Bug 94](bugs/bug-94-distant-nodes.md).** Proposing before the parent is notarized would take nodes 250 ms apart from 1.5 s to four hops, which is 1.0 s and still a miss. It also lets a leader who equivocates spoil the next one's view.
- **[Bug 132](bugs/bug-132-silent-links.md)** needs a stream that resumes on a new connection, as that entry says. It was not built.
- Each skipped leader still costs one hop. Taking it out of the rotation needs all nodes to agree on when.
