# Browsers on separate machines

2027-01-10. In force.

## The questions

One host cannot give nine servers cores, links and disks of their own, nor play 5,000 browsers a second beside them. So these need separate machines:

1. Where does the time go when 2.4 million members vote with browsers and TLS, on servers of 2 cores? What do members wait when the three busiest fall silent at the peak?
2. On disks of 500 operations and 60 MiB a second, how long do receipts take during the early work?
3. How long do 2.4 million take from the cutoff to the verdict on servers of 8 cores, in turn with 0.6.0?

Each takes nine servers, two witnesses, a judge with the auditor, and a few players.

## How they were played

The machines are virtual, on AMD Zen 4 with IFMA, and their traffic goes through tunnels on their own cores. Nodes and the auditor are 40 ms apart. Twenty players of 4 cores run the browsers, and the lab adds their 120 ms.

    parmix-lab workload vote -n 2400000 --members 2500000 --browsers --steady --window-s 480 --closing-s 10 --last-ms 0 \
        --busiest-first --round-trip-ms 120 --think-s 30

So the whole vote is played at the peak of 5,000 a second. Of the members, 35, 18 and 12% start at the three busiest servers, which are paused for good at 300 s.
0.6.0 has its own lab, with [the players ported to it](patches/players-as-browsers-on-0.6.0.patch). A player's address counts at the door as many, so every browser stands there as a new member does.

## Two cores were not enough for the tunnels

| 0.6.0, short trials | typical; p99; worst, ms | connections a member | |
|---|---|---|---|
| machines of 2 cores, 5,000 a second | 991; 38,997; 75,659, of those who got a receipt in the first 20 s | 42 to 71 | **Half of the ballots were lost.** It collapsed within 5 s, before any fault |
| the same, 2,000 a second | 346; 1,449; 3,608 | 1.8 | The busiest server was full at 700 members a second |
| machines of 4 cores, the node held to 2 of them, 5,000 a second | 330; 1,268; 3,677 | 2.6 | Nothing was lost |

In the collapse the node's threads got 30% of the two cores. The rest went to packets, and to the host: each server dropped some 350,000 callers at its backlog, and their kernels called again. The rehearsal had no allowance, so the seal came on time.
We reckon a packet at about 45 µs in these tunnels, which is many times what a network card costs. **So the row is played with each node held to two of four cores.** The kernel's work for the node's own calls stays on its two, but the tunnels have two more. That is easier than the row as it was set.

## Before: 0.6.0 at full size

One run. All 2.4 million were counted, and every promise held. **A receipt took 332 ms, the slowest 1% took 1,164 ms or more, and the worst 2,880.** A member made 2.08 connections.

The limit for a receipt is the member's round trip and a block, which is about 120 + 190 ms. For a member whose server falls silent it is [770 ms](where-a-members-wait-goes.md#the-floor-when-a-server-falls-silent).

| by the time of Cast | typical, ms | p99 in each 20 s | worst |
|---|---|---|---|
| before the silence | 311 to 324 | 1,136 to 1,307 | 2,879 |
| its first 20 s | 352 | 1,263 | 2,452 |
| afterwards | 343 to 367 | 485 to 657 | 1,582 |

| % of four cores, before the silence | programs | kernel | lost to the host | idle | of these, the port's thread | connections a second |
|---|---|---|---|---|---|---|
| the busiest server | 29 | 43 | 3 | 25 | 22 | 3,760 |
| the next | 25 | 35 | 3 | 37 | 18 | 1,299 |
| the other seven | 17 to 23 | 24 to 32 | 1 to 15 | 36 to 58 | 10 to 16 | 548 to 1,007 |
| the six, after the silence | 29 to 38 | 27 to 37 | 1 to 10 | 19 to 39 | 13 to 19 | 607 to 1,310 |

**We had expected the silence to set the p99. The busiest server did.** Its port's one thread was full, and it accepted two connections for each of its 1,770 members a second. Once it was gone, members waited less.

The six then mixed on their twelve cores. The verdict came 105 s after the cutoff, with no tail:

| phase | began | half | 90% | last | the last server's jobs; the mean |
|---|---|---|---|---|---|
| phase one | 0.2 | 25.0 | 25.2 | 25.4 | 41; 38 |
| phase two | 25.6 | 75.3 | 75.4 | 75.4 | 175; 144 |
| decryption | 68.3 | 103.6 | 103.7 | 104.2 | 51; 53 |

Of their four cores, 43% computed, 12% were in the kernel and 2% were lost to the host. So the two that a node had were nearly full.

This table came half an hour after the work on the ports had begun, since the lab had first to learn to play it. That work chose by its own tables from one host.

## After: the new code did not finish the row

**It is worse than 0.6.0 here. None of its four runs reached the close,** and the ballots that were waiting would have been lost. We stopped each once the board counted next to nothing. All were on the same servers as a second run of 0.6.0, which came first.

| | until it toppled: typical; p99, ms | connections | how it ended |
|---|---|---|---|
| 0.6.0 again | 369; 1,328, and 5,664 at worst | 2.3 | All 2.4 million were counted. The lab called it void, since one player lost 29% to its host and pressed Cast 64 ms late |
| the new code | | | 115 ballots. The 150,000 pages that waited for the opening filled the links: [bug 1601](bugs/bug-1601-a-crowd-before-the-opening.md) |
| with nobody before the opening | 365; 1,380 | 3.2 | 125,000 ballots. The busiest server ran out of files: [bug 1611](bugs/bug-1611-resting-connections-took-every-file.md) |
| and with 1611 mended | 336; 1,124 | 3.0 | 325,000 ballots. The busiest server filled its link, and then the others': [bug 1602](bugs/bug-1602-one-busy-server-topples-the-rest.md) |
| and with members spread evenly, as real pages spread themselves | **315; 386 to 405** for five minutes | 2.1 | 1.6 million ballots. It toppled 20 s after the three fell silent, as the early work began: bug 1602 again |

Each row after the second has an easier workload than 0.6.0 had. Their first ballots come 32 s after the opening.

| % of four cores in the last run, before the silence | programs | kernel | lost to the host | idle | connections a second | packets a second, each way |
|---|---|---|---|---|---|---|
| the nine servers | 20 to 30 | 29 to 37 | 1 to 16 | 28 to 47 | 1,200 | 37,000 to 40,000 |

In 0.6.0's second run the servers lost 2 to 17% to their hosts, and one lost 48%.

**What stands in the way is packets.** A healthy member costs a server about 65 in each direction, with the board's share, and these tunnels carry about 100,000 a second. So nine servers are two fifths full, and six are three fifths full before any member calls twice.
Half of the handshakes are there because 20,000 files cannot hold the 17,000 members who think at each server beside all the rest. The machines allow no more files.

**Our wrong guess** was that one connection a member would win back what presuming had given. It does so only while the server has a file for everybody who thinks. No run on one host could show that, since none had a link to fill or thought for 30 s at this rate.
We should have played the new code here half an hour sooner, and 0.6.0 only afterwards.

## Slow disks

    parmix-lab workload vote -n 1200000 --members 1250000 --full-comments --apart --steady --window-s 150 --early-seal-s 45

That is 8,000 ballots a second in bundles, at half the full size. The servers had 8 cores, and all eleven disks were held to 500 operations and 60 MiB a second. In the first pair 0.6.0 was already within the target, so the other two also lost 1% of their packets, with jitter, as the run that found bug 1368 did.

| p99 in the worst 15 s, ms | 0.6.0 | now |
|---|---|---|
| during the early work | 617, 1,265, 1,062 | **442, 523, 493** |
| before it | 642, 694, 664 | 345, 460, 424 |
| in the first 15 s of the vote | 736, 1,263, 449 | 1,233, 826, 702 |

**The target of 700 ms during the early work is met.** The opening is as slow as it was, and we do not know why. One server lost three fifths of its cores to its host in every run.
The timed build had a saving of a seventh of the board's disk operations, which [failed a test and was undone](large-writes-at-a-pace.md).

## The mix

    parmix-lab workload vote -n 2400000 --members 2500000 --full-comments --apart --window-s 190 --idle-s 55 --surge-s 15 --early-seal-s 68

| on servers of 8 cores | 0.6.0 | now |
|---|---|---|
| from the cutoff to the verdict, s | 34.2, none, 38.7 | 32.7, 34.7, 42.0 |
| the servers' CPU, s | 1,714, none, 1,500 | 1,685, 1,636, 1,624 |

0.6.0's second run never began, since a player did not call the judge in time. **There is no gain, where 1.7 times was asked.** A prover now checks its own proof, and [a cheaper check](a-cheaper-check-of-ones-own-proof.md) won back only a part of that. The limit is about 12 s, so the worst run is 3.5 times the limit.

| the third run, by phase | began | half | 90% | last | the last server's jobs; the mean |
|---|---|---|---|---|---|
| phase one, of the late batches | 0.1 | 4.3 | 4.5 | 4.8 | 53; 54 |
| the answers' phase two | 2.9 | 11.6 | 12.0 | 12.1 | 75; 100 |
| their decryption | 8.6 | 16.1 | 16.4 | 16.6 | 44; 41 |
| the comments' phase two | 5.0 | 22.2 | 22.4 | 23.0 | 103; 98 |
| their decryption | 18.4 | 28.1 | 28.3 | 28.4 | 42; 40 |
| the auditor | | | | 41.9 | |

| % of the cores' time, to 28.3 s | computing | kernel | lost to the host | idle in a job | for a download | for others |
|---|---|---|---|---|---|---|
| the servers | 74 | 12 | 1 | 8 | 3 | 1 |
| the auditor | 55 | 15 | 13 | 0 | 0 | 16 |

The servers are 86% busy with no tail, so only fewer multiplications would help, and [the ways that we know](steps-not-taken-in-the-mix.md) change a proof or give up a defence. The auditor only just keeps up: with 13% lost to its host, it ended 13 s after the result.

[The runs](../bench/results/after-0-6-0-machines.csv) of these two rows give what each server and the auditor lost to its host. All the machines of this entry took 283 core-hours.
