# Timing version 4 again: half the memory, and slower receipts

2027-01-08. In force. It follows [timing-version-4](timing-version-4.md).

Since those runs, nodes have gained [four heaps](a-heap-for-each-thread.md), capped caches, a new store and a new downloader. We timed `459c9b6a` and `b15d20ae` on 32-core EPYCs without IFMA.
[The benchmarks](../docs/benchmarks.md#large-rounds-on-one-host) have the tables, the commands and links to the runs. Every round of version 4 that was judged gave the right answer and lost no ballot.

## What they show

- **Large rounds take as long as before, in about half the memory.** 500,000 ballots took 51.7 s and 991 MiB, against 50.8 s and 1,864. With 400 constituencies it is 44.8 s and 560 MiB, against 43.1 s and 1,276.
- **A meeting's wait from the cutoff has halved,** to 1.3 or 1.4 s, and fallen by a quarter with distant nodes. Of the targets for that wait, only the one for three near servers cut off is met.
- **A series' memory levels off,** at 245 to 247 MiB from the second round on. Its receipts take 0.95 s at p99 and not 2.6, but the workload changed too: the lab's browsers now connect ahead and wait for the opening.
  They get 12 s for that, so a round takes 39 s from the call, where the aim is 30. The other 27 s are no measurement of pages that stay open.
- **A ballot at 111 a second costs 11.8 ms,** where the aim is 4. Version 3 took 10.0 on another host. A member now makes 5.1 connections in place of 2.05, and the port's part rose from 1.9 to 3.8 ms.

## Four heaps probably slow receipts

Receipts took 281 ms at p99 in the large round's closing surge, against 163 in 0.3.0. With constituencies, whose ballots come at 21,000 a second, they took 1,431 ms over the whole window, against 219.
So we built `26e2621a` twice, changed only the number of heaps in `restrain_malloc`, and played the constituencies again ([the runs](../bench/results/four-heaps.csv)).

| heaps | receipts at p50; p99 | p99 in the closing surge | CPU from the cutoff | the largest server |
|---|---|---|---|---|
| 256 | 165; 286 ms | 163 ms | 1,023 s | 1,100 MiB |
| 4 | 249; 1,155 ms | 254 ms | 1,041 s | 567 MiB |

With four, the waits grew through the nine busy seconds, so intake was falling behind. But this is one pair, and the host withheld 22 and 24 s of CPU in the two slow runs, against 8 in the quick one.
The clients were also 50 ms late at p99, against 5. We kept four. The next trial should be 16 or 32, on a node that has its host to itself.

## Runs that gave nothing

- **5,000 browsers a second, with the busiest server killed,** ended after the close with the lab's error "a process of the browsers has died". It left no summary, so we know neither the receipts nor whether ballots were lost.
  The host withheld 198 s of CPU during it and the five rounds before. We did not find the cause, or run it again.
- We gave the pair of heaps at 500,000 ballots 175 s each, which was too little.
- Time ran out in the second distant meeting with three cut off, and before any third run at `b15d20ae`.

## What they do not show

Each ratio is of one pair, with 0.3.0 first. The meeting's targets are for the worst of 20 rounds, and we played one or two. The series' are for 50, and we played eight.
The two large rounds were not timed again after the changes to relays and stand-ins that `b15d20ae` has. Their windows were shortened, which leaves early work less time and makes intake heavier.
We did not run IFMA, liars, uneven servers, a memory budget, or an auditor who starts late.
