# Version 2, as first measured

2027-01-04. Replaced by [version-2-benchmarks](version-2-benchmarks.md).

These runs took turns with version 1 (`1c2db67`), and showed what was left to do. They came before [bundles](bundles.md),
[pieces](pieces-and-windows.md) and [fewer additions](fewer-additions.md). [The benchmarks](../docs/benchmarks.md) have the present figures.

## From the cutoff to a verified result

Nine 8-core servers and two 2-core witnesses with AVX-512 IFMA, 40 ms apart, and one more 8-core machine for all the clients and the auditor.
Ballots came at a steady 10,000 a second until the last millisecond. Each run had its own virtual machines, on which version 1 ran first and version 2
after it. Their speed differs by a tenth or more. The three runs of version 2 are of `f425b65`; the one in brackets is of `2a32713`, the last change to the code.

| 2.4 million ballots, in seconds | version 1 | version 2 | target | |
|---|---|---|---|---|
| verified by the auditor | 211, 203, 210 | 48.7, 50.8, 51.9 (49.0) | 90 | met |
| the same, three neighbours cut off silently mid-mix | 234, 238, 246 | 69.1, 69.6, 69.9 (68.3) | 110 | met |
| the result is served | 72.1, 72.8, 71.7 | 45.7, 44.0, 45.5 (46.1) | 45 | **just missed** |
| the same, three cut off | 111, 106, 105 | 67.9, 68.3, 68.6 (66.8) | 70 | met |
| the result is served on 100 Mbit/s links | 354, 400, 405 | 363, 385, 380 | 260 | **missed** |
| comments apart: the answers are served | | 23.0, 22.3, 22.4 | 0.6 of 45 | met, 0.50 |
| comments apart: everything is served | | 67.0, 68.5, 67.3 | 1.7 of 45 | met, 1.50 |

- **With a closing surge** that peaks at 10,000 a second, once: served at 46.7 s, verified at 57.4 s.
- **Memory.** The largest server held 3.2 GiB, its own verification included, and the auditor 3.5 GiB. The record is 5.3 GB, or 7.1 with comments apart.
- **The cut** came 28 s after the cutoff in version 1, and 16 s after it in version 2.
- **The bottleneck** on fast links is the servers' cores, and then the auditor's: the offline check takes 43 s. Eighteen batches gave 43.5 s, once.
- **On thin links** a server must receive 1,650 MiB, which takes 138 s. An auditor followed version 2 and took the record from the same links, which
  in version 1 began only after the result. With no auditor, once, it took 323 s, so links still stand idle for over half of the time. These rehearsals
  gave up at 360 s, so their times are from the nodes' logs and their results were not judged.

## On one host

200,000 ballots, with all nodes on 32 cores, and no mirrors or auditor. The versions took turns.

| | version 1 | version 2 | target | |
|---|---|---|---|---|
| seconds to the result, with IFMA (Zen 4) | 10.5, 11.1, 10.1 | 8.1, 8.7, 8.2 | 6 | **missed** |
| CPU a ballot there, in dalek decompressions | 354, 374, 341 | 248, 273, 257 | 250 | **just missed** |
| seconds without IFMA (Zen 3, a contended host, `e548db9`) | 35.4, 32.7, 33.0 | 40.7, 32.8, 33.5 | 20 | **missed**, no gain |
| seconds on the portable backend, same host | | 68.9, 72.9, 76.5 | | |
| CPU a ballot before the cutoff with IFMA, ms, at 9,000 a second | 1.17, 1.23, 1.17 | 0.64, 0.70, 0.65 | 0.8 | met |
| the same without IFMA, at 10,000 a second, once | 1.80 | 1.17 | 0.8 | **missed** |
| p99 of receipts with IFMA, ms | 50, 52, 50 | 101, 104, 102 | | worse |

One host is limited by its cores alone, and there [eight blocks in a proof](shuffle-blocks.md) cost two fifths more to prove and gain nothing.
Offered 25,000 ballots a second for a minute, a host without IFMA took 1.2 of 1.5 million, and left 149,000 requests unanswered: **missed**.

Three liars who ration their blobs took a round of 200,000 from 8.7 s to 21 s on separate machines, once. That is 2.4 times, against a target of 2.

## The cutoff and the slowest receipts

On the same separate machines, at 600 ballots a second until the last millisecond, once each, at `7e644be`. A ballot needs 20 ms to reach a server, and
promise 7 covers those begun 250 ms before the cutoff.

| faults | refused though sent before the cutoff: version 1, version 2 | the earliest, ms | receipts, p99 in ms | seal, s |
|---|---|---|---|---|
| none | 49, 13 | 90, 28 | 199, 216 | 0.30 |
| one server killed 0.9 s before | 288, 15 | 503, 33 | 237, 222 | 1.11 |
| three paused 0.9 s before | 591, 25 | 986, 42 | 197, 291 | 1.05 |
| three paused 10 s before | 915, 27 | 6,096, 40 | 4,210, 539 | 1.13 |
| three censors | 562, 0 | 5,877, none | 6,194, 573 | 0.32 |
| three liars | 215, 0 | 2,007, none | 3,163, 492 | 0.34 |
| three fast clocks; version 2 only | 36 | 51 | 364 | 0.32 |
| three slow leaders; version 2 only | 9 | 27 | 346 | 0.30 |

The slowest receipt in version 2 took 0.7 s.

**At 10,000 a second on these machines, promise 7 is not kept.** Near the cutoff, and when servers are silent, a client asks four servers. One 8-core machine then
cannot play all the clients, and sends late. We have not separated that from the servers' own limits by using several.

| 10,000 a second | due before the cutoff and not counted | the earliest that was sent and refused |
|---|---|---|
| no fault, version 1 | about 1,000 | 96 to 117 ms |
| no fault, before [the client's bound](slowest-receipts.md#the-cutoff-at-ten-thousand-a-second) | 6,300 to 6,500 | 433 to 505 ms |
| no fault, with it | 2,200 to 5,900 | 299 to 535 ms |
| three paused 10 s before, of 200,000 | 34,000 | 5.7 s |
| three censors, or three liars, of 200,000 | 104,000 and 56,000, some with no answer | 13.9 and 9.4 s |

On one 32-core host, where the clients have room, [promise 7 held at 8,700 a second](../docs/promises.md) under crashes and lies. The first user's peak is about 500.
