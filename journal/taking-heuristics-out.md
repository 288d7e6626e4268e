# Taking each heuristic out

2027-01-05. In force. It takes ten heuristics out of [one-scheduler](one-scheduler.md), [full-links](full-links.md) and [pieces-and-windows](pieces-and-windows.md).

## The problem

The scheduler, the failure detector and the downloads had grown one rule for each bad run, and nobody knew which rules still mattered. We counted 34. The
rule for keeping one: without it, some measured case is a tenth slower.

## How we measured

[A patch](../bench/results/heuristics.patch) to `2ba92a0` switches a heuristic off by name, through `PARMIX_OFF`. Pieces and windows themselves stayed on.

- **Simulated:** the table of `cases/timings.rs`. That is 78 cases of four seeds each: fast, thin and very thin links, with servers that die, are cut off, are slow or lie.
  It stops at three liars who ration on the thinnest links, which outlast the simulation's ten minutes. [All rows](../bench/results/heuristics-simulated.csv).
- **Real processes:** 20,000 ballots on 5 Mbit/s, clean, with three servers that ration, withhold or are paused. Up to three runs each, on a 2-core machine for each heuristic.
  [All runs](../bench/results/heuristics-real.csv).

      PARMIX_OFF=starved bench/thin_links.py new+lean+rationing --mbit 5 --mtu 6000 --tcp bbr -n 20000 --rate 1000 --threads 1 --lead-s 18 --after-s 300

Each figure is the worst case's time without the heuristic, over the time with it. **The real column is noisy:** clean runs of unchanged code took 51 to 84 s, and a fifth
of all runs never sealed, [for another reason](a-drain-that-filled-its-links.md). Only its 1.37 stands clear of that noise.

| without | simulated | its worst case | real | |
|---|---|---|---|---|
| demoting a server whose small delays add up | 2.75 | three servers five times slower | 1.06 | kept |
| replacing a starved checker | 2.32 | three ration | 1.37 | kept |
| slower timeouts on a full link | 1.82 | clean, thin | 1.05 | kept |
| leaving offers out of turn unchecked | 1.77 | three offer every shuffle | 1.07 | kept |
| demoting an author who starved T+1 | 1.42 | one withholds its shares | 1.05 | kept |
| calling a batch's committee first | 1.28 | three withhold | 1.20 | kept |
| keeping a demoted server's limit | 1.25 | three servers five times slower | 1.00 | kept |
| keeping downloads while the board stalls | 1.24 | one cut off | 1.03 | kept |
| still slower timeouts when many are late | 1.24 | clean, thinnest | 1.14 | kept |
| restarting the timeouts of queued duties | 1.22 | three servers four times slower | 1.13 | kept |
| timing a shuffle from its input's offer | 1.19 | clean, thinnest | 1.13 | kept |
| longer silence after delayed heartbeats | 1.15 | one withholds | 1.14 | kept |
| no spot checks on a full link | 1.15 | three offer every shuffle | 1.06 | kept |
| a stuck download passing on its window | 1.15 | three withhold | 1.06 | kept |
| fetching in the order of one's place in line | 1.14 | three cut off | 1.06 | kept |
| shuffling in advance | 1.12 | three servers four times slower | 1.10 | kept |
| spreading failed servers' second phase | 1.11 | three cut off | 1.26 | kept |
| fetching shares as they are offered | 1.10 | three withhold their shares | 1.16 | kept |
| fetching the second phase's parts early | 1.08 | the same | 1.20 | kept: a fault test's limit is missed without it |
| demoting a server that timed out | 1.02 | | 1.03 | kept: likewise |
| a short timeout for a stuck share | 1.04 | | 1.09 | kept: at the line, with three that withhold |
| pacing auditors on a thin link | 1.00 | | 1.07 | kept: it acts only on larger batches than these |
| longer silence for large batches | 1.00 | | 1.04 | kept: likewise |
| sizing requests by the newest samples | 1.02 | | 1.21 | kept: it is for fast links, which we did not run |
| asking for the rarest pieces first | 1.09 | three withhold their shares | 1.06 | **deleted** |
| counting an outrun peer as slow | 1.08 | the same | 1.19 | **deleted** |
| choosing a peer by its past speed | 1.05 | | 1.02 | **deleted** |
| making shares in the combiners' order | 1.05 | | 1.22 | **deleted** |
| slower timeouts when blocks are slow | 1.05 | | 1.07 | **deleted** |
| counting all as present just after a stall | 1.04 | | 1.09 | **deleted** |
| charging an author for its slow checks | 1.03 | | 1.16 | **deleted** |
| a longer pause after a wrong guess of a holder | 1.01 | | 1.04 | **deleted** |
| counting a peer that sends a blob as alive | 1.01 | | 1.18 | **deleted** |
| no excuse for an offer that others overtook | 1.00 | | 1.04 | **deleted** |

## All at once

Heuristics can stand in for each other, and two or three real runs prove little. So we ran ten switched off together against none, at half the rate of ballots so that
every round sealed. Those ten are eight of the deleted ones and the last two that were kept; the two deleted rules of presence were only run alone. Median seconds to the result, of 12 to 14 runs:

| | clean | three ration | three withhold | three paused |
|---|---|---|---|---|
| all on | 59 | 151 | 127 | 92 |
| ten off | 56 | 149 | 130 | 92 |

## What we had guessed wrong

We expected half to go, and under a third did. Every deleted rule refines a cruder one that does the work. Rarest first is BitTorrent's best-known rule, and among four checkers that begin at
random places it gains nothing.

Three of the kept rules are unproved, since these runs cannot set them off.
