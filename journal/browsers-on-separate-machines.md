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
