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
