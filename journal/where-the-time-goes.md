# Where the time goes

2027-01-10. In force.

## The questions

One host cannot give nine servers cores, links and disks of their own. So these need separate machines:

1. At 2.4 million, how far is the wait from the hardware's limit? What do the machines do meanwhile, and why are the last ones last?
2. What do a server's and the auditor's cores run, in the mix and at 50,000 ballots a second?
3. What gives way on servers of 2 cores, 1 GiB and 100 Mbit/s, and at 12 million in 2 GiB? Neither has been run with version 5.

Each takes nine servers, two witnesses, a judge with the auditor, and one to five players.

## How it is measured

Nodes print each job and download (`--events`), and `bench/machine_load.py` reads each machine's cores, link and disk ten times a second. `bench/phases.py` makes the tables from both.
Idle time is named by what that node had under way at the moment. With nine servers, 90% is the eighth. Times are from the seal, which came 0.1 s after the cutoff.

The machines are virtual, on AMD Zen 5 with IFMA, 40 ms apart, and their traffic goes through tunnels on their own cores. The auditor has 8 cores.

    parmix-lab workload vote -n 2400000 --members 2500000 --full-comments --apart --last-ms 0 \
        --window-s 190 --idle-s 55 --surge-s 15 --early-seal-s 68 --closing-s 10 --seed SEED

## The limit

After the cutoff a ballot needs 135,000 products in the field, counted from the code: 21,500 to re-encrypt, 14,500 to prove, 49,600 to check, 31,600 for shares, 10,700 to combine and 7,300 for claims.
A core makes a product in 0.96 ns and a square in 0.61, if its multipliers never rest. That is 109 µs a ballot, or 262 s. We take these "cores" to be halves of one, which share those multipliers.

| | counted | least time |
|---|---|---|
| the servers' multipliers | 262 s on 36 whole cores | **7.3 s** |
| their links | Each sends 1.9 GB. Bare TCP among them carries 280 MB/s each way | 6.8 s |
| the cores that those links take | Bare TCP takes 10 ns a byte, in the tunnels: 17 s a server | 2.1 s, on top of the multipliers' |
| the auditor's link | 3.6 GB, at the 520 MB/s of bare TCP | 6.9 s |
| the board | 20 steps in turn, each a block or two and a download | about 4 s |

All but the tunnels' cores can overlap. **So the limit is 9.4 s, and the aim is under 19.**

## Before choosing: 2.4 million on nine 8-core servers

`63efbe49`, seed 81001, one run. **The result took 25.3 s and the verdict 31.6 s, which is 3.4 times the limit.** Every output was exact. A receipt took 214 ms, and the slowest 1% took 365 ms or more.

| phase | began | half | 90% | last | tail | the last server's jobs; the mean | its % lost to its host; the mean |
|---|---|---|---|---|---|---|---|
| phase one, of the late batches | 0.1 | 5.3 | 5.4 | 5.6 | 0.1 | 54; 54 | 28; 7 |
| the answers' phase two | 3.2 | 9.3 | 9.6 | 9.6 | 0.0 | 53; 53 | 10; 8 |
| their decryption | 9.8 | 12.9 | 13.0 | 13.1 | 0.1 | 16; 16 | 1; 3 |
| the comments' phase two | 5.8 | 18.8 | 19.0 | 19.0 | 0.1 | 55; 51 | 13; 6 |
| their decryption | 19.1 | 24.5 | 25.0 | 25.2 | 0.2 | 16; 16 | 10; 5 |
| the auditor | | | | 31.6 | 6.3 after the result | | 16 |

| % of the cores' time, to 25.0 s | computing | kernel: sockets, pages | lost to the host | idle inside a job | for the disk | for a download | for other servers |
|---|---|---|---|---|---|---|---|
| the servers | 48 | 16 | 6 | 13 | 3 | 9 | 5 |
| the auditor | 34 | 27 | 16 | 22 in all | | | |

**Why the last were last.** In three phases of five the last server had lost twice to four times the mean to its host. But there is next to no tail: a batch's last check needs all four of its servers, so all end together.
The waste is before that. Each barrier drains the servers: 30 to 40% busy for the first 3 s, 21 to 28% at 18 s, and from 55 down to 8% in the last 3 s.

**Our guess was wrong.** From earlier runs we had blamed the slowest server. Here hosts took only 6%, and the round was no quicker. So there are three things to do, of about equal size:

1. **Give each less to do.** The servers use 1,035 s of CPU, where the multipliers need 524 s of half cores and the sockets 150. A fresh page is dear on these machines, since freed memory goes back to the host.
2. **Change the coordination,** so that no barrier drains them.
3. **The auditor,** which had 60 proofs waiting while a fifth of its time was idle.

## Pushed to its limits

The same build, and one run each.

| | result; verdict | what the servers' cores did | what gave way |
|---|---|---|---|
| three neighbours paused for good at 8 s | 33.4; 37.0 s | five were full, and one stayed at 10 to 20% for 20 s | The last 5 s were one or two servers |
| 2 cores, AVX2, 1 GiB, 100 Mbit/s | 275; 298 s | computing 63%, kernel 14, idle 17 | Each sends 2.2 GB, so **the links alone need 175 s.** Two barriers drain for 20 s each. The auditor got 0.9 GB behind, since the mix has the links first. The largest server held 708 MiB |
| 50,000 ballots a second for a minute | p50 6.3 s, p99 39 s | **57% idle** | The board's steps on one thread. The cutoff moved by 25 s, and 90 requests had no answer within a minute |
| 12 million of a roll of 52 million, on 1 to 8 cores, each in 2 GiB | 68; 71 s | the largest were idle inside jobs for 21%, and in the kernel for 22% | Nothing: this row had never passed. The largest server held 1,473 MiB, and a receipt's p99 was 566 ms. Nothing was accepted in the first 2.3 s |

**Eleven nodes and the lab on one crowded core** lost 15,000 to 18,000 of 30,000 timely ballots, in three runs of three, and the lab called each void. It sent its requests up to 9 s late, and took 20 s to read some answers.
No server logged a backlog or turned a ballot away, so we take them to have waited in the lab. On two cores the same workload lost none. One loss of 15 on four crowded cores was probably the same, but its logs were not kept.

## After each big change

The same workload and seed, one run each, on other machines of the same kind.

| | result; verdict, s | servers' CPU, s | computing; kernel; host, % | idle in a job; for disk and downloads; for others, % | made twice | a receipt, typical; slowest 1%, ms |
|---|---|---|---|---|---|---|
| before | 25.3; 31.6 | 1,035 | 48; 16; 6 | 13; 12; 5 | 0 | 214; 365 |
| [fewer copies and waits in a job](where-a-servers-cycles-go.md), and [the auditor](an-auditor-that-keeps-up.md) | 24.2; 26.0 | 1,079 | 54; 15; 6 | 12; 7; 6 | **20 of 216** | 211; 449 |
| [seats handed over, 36 batches, shares ahead](handing-over-seats.md), and [a quicker board](a-view-at-the-peak.md) | **22.7; 24.7** | 1,009 | 53; 15; 6 | 15; 8; 3 | 0 | 195; 306 |

The second row found a bug. One server had lost half its time during the early work, so others stood in for it on every seat after the seal, while it made those shuffles too.

| the third row, by phase | began | half | 90% | last | the last server's % lost to its host; the mean |
|---|---|---|---|---|---|
| phase one, of the late batches | 0.1 | 4.1 | 4.3 | 4.4 | 18; 8 |
| the answers' phase two | 3.0 | 9.2 | 9.5 | 9.7 | 23; 10 |
| their decryption | 7.5 | 13.3 | 13.4 | 13.5 | 1; 7 |
| the comments' phase two | 4.6 | 17.7 | 18.0 | 18.1 | 3; 7 |
| their decryption | 14.9 | 22.4 | 22.6 | 22.6 | 1; 3 |
| the auditor | | | | 24.7 | 2 |

The last server of the last phase was the quickest one. It had been handed seven batches to combine, where the mean was four.

| intake on those machines, one run each | before | after [the board's changes](a-view-at-the-peak.md) |
|---|---|---|
| 50,000 a second for a minute | p99 39 s; the cutoff moved by 25 s | All were counted on time, 99.4% within 0.8 s by the servers' own histograms. We stopped the judge too soon, so there is no client's figure |
| 20,000 a second, syncs of 10 ms, and three servers stopped for 10 ms of every 20 | not run | 365 ms typically, 574 at p99, and 1,121 at worst |
| 80,000 a second for 40 s | not run | 40,000 to 50,000 a second were counted while the queues lasted. [Ballots that waited at a slow sender were lost](bugs/bug-1120-a-senders-own-backlog.md) |

## In turn with 0.5.0

The tree with all of those changes, and release 0.5.0, took turns on the same machines. **These were Zen 4, and about two thirds as fast** as those above.
Their multipliers gave 22 billion 512-bit products a second on eight cores, so their limit is about 12 s.

| seed | build | result; verdict, s | servers' CPU, s | busy | the auditor's CPU in all, s | a receipt: typical; p99; worst, s | % lost to their hosts: in the window; in the mix |
|---|---|---|---|---|---|---|---|
| 82001 | now | 34.6; **35.5** | 1,716 | 68% | 413 | 0.25; 0.43; 0.63 | 6 to 30; 1 to 23 |
| 82001 | 0.5.0 | 47.9; 62.4 | 2,296 | | 618 | 2.0; 19.4; 64 | 2 to 14; 1 to 7 |
| 82002 | now | 32.5; **33.4** | 1,674 | 71% | 393 | 0.22; 0.46; 0.66 | 2 to 25; 2 to 11 |
| 82002 | 0.5.0 | 68.8; we stopped its judge too soon | | | | | 2 to 63; 0 to 54 |
| 82003 | now | 38.9; **42.5** | 1,793 | 63% | 492 | 0.25; **0.62**; 1.38 | 4 to 59; 1 to 52 |
| 82003 | 0.5.0 | 69.0; 70.5 | 2,727 | | not kept | 0.90; 28.9; 74 | 6 to 40; 2 to 37 |

- **The verdict comes 1.76 and 1.66 times as soon, where 3 was asked.** The servers use 75 and 66% of the CPU, where half was asked. The second pair's 2.1 for the result owes much to the hosts.
- **Receipts miss their 0.6 s in the worst run, by 15 ms.** Both judged rounds of 0.5.0 ended with exit code 4, since 2 and 16 requests had no answer in a minute.
- In the three new rounds every output was exact, and no timely ballot was lost. The cores computed for 56 to 65% of the time, and were idle for 16 to 18%.
- **Three neighbours paused for good at 11 s,** on other machines of that kind: 48.5 and 49.8 s, with three shuffles made twice. That is 1.4 times the middle clean round, where 1.35 was asked. The six others were all at work.
- At 80,000 a second those machines counted 33,000. **So building the next block ahead has no measured gain:** no run without it had such machines.

The machines took 293 core-hours in all.

## What stands in the way

On the quicker machines, **24.7 s is 2.6 times the limit,** and on the slower ones 35.5 s is three times. So the aim of twice is missed.

| | seconds | the measurement |
|---|---|---|
| the limit | 9.4 | |
| code that is not at the multipliers' rate: buckets, digits, copies, and kernels that wait for memory | 4.6 | The servers use 1,009 s, or 14 s of all their cores. One undisturbed thread adds up to 600 s |
| hosts and tunnels, outside the nodes' processes | 2.7 | 6% stolen, and 6% in other processes |
| a core that stays idle while jobs run | 3.4 | 15%. It is one core of eight even with five jobs, so a lock or the kernel's placing of threads. We did not find which |
| the first 3 s and the last 2.5 s, where steps follow each other | 2.5 | 11% idle for downloads, the disk and other servers |
| the auditor | 2.0 | It needs 120 s of its eight cores |

Half the CPU needs fewer products. The ways that we know are those that were declined: doubled points, masks made ahead, and the relayed proof.

**A mistake.** Our first loop to time the multipliers kept its sums in memory, and so gave a third of their rate. Four times we stopped a judge before its verdict, and had to play a round again or do without.
