# Bug 913: a queue is no lateness

2027-01-10. In force. Fixed in part. It follows [many-small-batches](../many-small-batches.md), and keeps the bound of [bug 38](bug-38-a-timeout-for-each-small-batch.md). [no-bundles](../no-bundles.md) has the costs that are left.

## How it showed

With hundreds of constituencies on starved cores, and no fault, servers repeated each other's shuffles: 13,103 times in one round. 20,000 ballots in 1,000 constituencies on seven cores had no result after 420 s.

The simulation had never shown it, since there any number of jobs ran at once and a tiny batch took no time. It can now give each server one core, and each job a fixed cost (`one_core_job_ms`). It then collapsed at the first try.

## The trigger, and why it spread

1. **An offer's timeout allowed nothing for its checkers' queues.** A checker got time back for each check that it delivered, and so was rightly not late. But the offer that waited in its queue counted as withheld after two timeouts.
2. **Only deliveries of the same queue and an earlier step gave time back.** Small jobs of both queues share the cores, and run in no such order.
3. **A delivery gave back 250 ms and a little more,** however long a small job takes on these machines.

One late offer demotes its author. A server never demotes itself, so from then on it and a stand-in both make every shuffle of its seats. That lengthens the queues, and the next offer is late.
Planning then made it worse: every poll walked every duty, every statement was tried on a copy of all 2,000 tracks, and every accepted offer asked each track whether it was done.

## The rules now

| rule | where |
|---|---|
| An offer is late only if two of its checkers are, or none is counted on. With an author who withholds, that comes when the old timeout did | `lateness.rs` |
| A small delivery gives time back to all of its server's calls | the same |
| It gives three times the usual pace of servers' first 32 small jobs, if that is over 250 ms. Later jobs do not count, since a slow liar leaves the others idle and would lengthen its own allowance | `timeouts.rs` |
| While more than T servers are half way to a timeout with a shuffle or a share, the clock runs 16 times slower. One of them is honest | `lateness.rs` |
| Of a server's small deliveries in one update, only the one that waited longest counts towards its total delay | the same |
| Only 32 tracks for each server have duties at a time, heaviest first. That bounds queues, downloads, waiting statements and the cost of a poll | `window.rs` |
| A duty's order is walked again only if its track, the servers' standing or a timeout has changed | `mod.rs` |
| Copies of the mix share runs of 32 tracks, and each run has a bit for each track that is not done | `protocol/state/mix/attempts.rs` |

## What each gains

Simulated, with each rule switched off in turn (`cases/queues.rs`). Shuffles made in vain, of 400, and the simulated seconds:

| | nine servers, 400 ms a job | four servers, 2 s a job |
|---|---|---|
| all off, as before | 378 in 242 s | 822 in 2,002 s |
| without the offer's rule | 0 in 130 s | 652 in 1,582 s |
| without time back for all calls | 0 in 135 s | 456 in 1,343 s |
| without the pace | 0 in 129 s | 209 in 1,268 s |
| all on | 0 in 130 s | 0 in 858 s |

Two rules show only in cases of their own. If every small delivery counts towards a total delay, a pause of the board costs 54 repeats in 600. Without the slower clock, machines that need 6 s for each job make 299 in vain beside 120.
That case still failed with all the rules, at 235, since a check's timeout was 3 s until one had been timed. The first timeouts now allow for the pace too, and none is repeated.

From 30 to 300 constituencies, orders were walked 136,224 and 9,920,608 times before, which is 73 times as often. Now it is 2,976 and 29,312, or 9.8 times. **That count leaves out the rest of a poll,** which still passes over every call in the window.
So its cost is bounded, but does not go with what has changed.

Three of nine servers fail amid 100 tracks, with the cores always busy, where a clean round takes 35.3 s:

| seconds | before | now |
|---|---|---|
| killed | 50.3 | 50.2 |
| shuffle nothing more | 52.4 | 53.2 |
| withhold their blobs | 52.9 | 53.3 |
| ration them | 54.6 | 51.9 |
| ten times slower | 79.6 | 65.7 |

Real processes on four cores of a very busy host with IFMA, with folders in memory, under a profiler, and both with the old proof. **Each is one run.**

| 5,000 ballots in 400 constituencies | cutoff to verified | nodes' CPU | planning | shuffles made twice |
|---|---|---|---|---|
| before | 45.7 s | 162 s | 20 s | 234 |
| now | 27.1 s | 92 s | 7.5 s | 0 |

20,000 ballots in 1,000 constituencies took 85.5 s and 286 s of CPU on the same four cores, with none made twice. On seven cores, with Groth's proof and no profiler, they took 38.6 s.

3,000 ballots in 200 constituencies on four cores kept every promise with faults. "Now" includes Groth's proof here.

| | before | now |
|---|---|---|
| three liars | 93.6 s, and 1,932 shuffles made twice | 36.3 s, and none |
| three servers killed in the mix | 16.6 s | 11.2 s |

## Wrong guesses

- We first left small jobs out of a server's total delay altogether, so that one slow block would not count a hundred times. Three servers that were ten times slower then cost 251 s in place of 80, since each delivery excused enough. The total delay was what had caught them.
- We expected the window alone to mend it. With 100 tracks it holds nothing back, and the old rules collapse there too.
- We expected 27 large batches to show the first trigger, and so to explain 25 repeated shuffles in a round of 2.4 million. The old rules pass that simulation as well. **So those 25 are not explained,** though the offer's rule and the slower clock both apply to them.

## Left

- A server that is demoted by mistake still repeats its seats until it wins a duty. Fewer mistakes were simpler than agreeing on demotions.
- A node's status lists every batch, and its health reads through the record. With 1,000 constituencies and the lab asking, that was 5% of the CPU.

**Still open on 2027-01-10.** A server that is wrongly thought slow and its stand-in both shuffle, which wastes work. **No test shows it.** None has been written yet.
