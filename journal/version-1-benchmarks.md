# The benchmarks of version 1

2027-01-04. Replaced by [the benchmarks](../docs/benchmarks.md) of version 3.

These are as they stood at `1c2db67`, and so are their commands. "Now" and "the present code" mean that version.
[docs/benchmarks.md](../docs/benchmarks.md) has version 2.

On one 32-core host with AVX-512 IFMA, 200,000 ballots become a result in 12 to 13 s, against the baseline's 36 to 39, within the targets
for time and CPU. Without IFMA they take 28 to 30 s, and both are missed. On [eleven machines](#on-eleven-machines), 2.4 million took
83 to 85 s with earlier code, against the baseline's 167. With [eight times the servers](#more-servers), each has a sixth of the work.

The present code is `d0b8a4c`. Figures of any other commit say so.

## How to repeat them

    cargo build --release
    git worktree add ../baseline e14d684 && (cd ../baseline && cargo build --release)
    bench/run.py headline surge mirrors --other ../baseline/target/release/parmix
    bench/run.py lanes faults intake sizes full-size
    taskset -c 0-15 bench/run.py overload --other PATH    # a build of 56bc00a

The baseline, `e14d684`, is the first commit that runs a whole round. [bench/run.py](../bench/run.py) holds the settings of
each experiment, and [bench/results](../bench/results) every run, with its commit and seed. The plots were drawn by a script of that commit.

Each run is a [rehearsal](../docs/rehearsal.md) with a new seed: real processes, 140-byte comments, servers and options of uneven
popularity, and 4% retries and bad requests. Ballots arrive at a constant rate, except in the rounds marked
*surge*, which have an opening rush and a closing surge of 10,000 a second. Every receipt is checked, the record is verified, and the
outputs are compared with what was sent. No run gave a wrong answer. Tables give every run of the commit that they name.

| host | processor | a point decompression | shared with |
|---|---|---|---|
| IFMA | AMD EPYC (Zen 5), 32 virtual cores, 125 GiB | 3.7 to 4.3 µs, and up to 6.4 in some readings | a test run on two of its cores |
| no IFMA | an older AMD EPYC, 32 virtual cores, 125 GiB; several hosts of one kind | 5.0 to 5.5 µs | nothing of ours |

A processor without IFMA uses [lanes in AVX2](lanes-without-ifma.md).

All nodes and the clients share the host's cores, so time there is close to total CPU over 32.

## Targets on one host

200,000 submissions, nine servers and two witnesses.

| target | IFMA | no IFMA | verdict |
|---|---|---|---|
| Cutoff to result within 20 s | 12.2 to 13.4 s | 27.9 to 29.7 s | met with IFMA, **missed** without |
| At most 2.0 ms of CPU a ballot | 1.72 to 1.80 ms | 4.1 to 4.4 ms | met with IFMA, **missed** without |
| The same, as 460 decompressions | 407 to 425 | 820 to 860 | the same |
| One server killed or paused: 1.5 times the clean time | 1.0 to 1.1 | 1.0, at `9cdb4bc` | met |
| Three killed: 2.5 times | 1.0 to 1.1 | 1.0, at `9cdb4bc` | met |
| No shuffle duplicated when healthy | none | none | met |
| 10,000 submissions/s for a minute, p99 under 500 ms | 60 to 78 ms | 97 to 155 ms, at `a603401` | met |
| Under 3 s while the busiest server dies | 655 to 699 ms | 729 to 764 ms, at `a603401` | met |
| A record of at most 3 KB a ballot | 2.84 KB | 2.84 KB | met |
| `parmix verify` at 2.4 million in 60 s and 4 GiB | 20 s, 1.9 GiB | 56 to 61 s by extrapolation | met with IFMA, **not shown** without |
| Each server's work and traffic fall as 1/M | [7.5 times less traffic and 5.9 less CPU](#more-servers) at 72 than at 9, at `fad3d5a` | | met for traffic; for CPU to 36 servers, and a third over at 72 |

## Baseline against now

The two builds took turns on each host.

| | IFMA, baseline | IFMA, now | no IFMA, `56bc00a` | no IFMA, now |
|---|---|---|---|---|
| cutoff to result, s | 38.6, 39.3, 36.0 | 13.4, 12.8, 12.2 | 36.0, 34.8, 33.7 | 29.4, 29.7, 27.9 |
| CPU a ballot in that time, ms | 5.60, 5.67, 5.34 | 1.80, 1.74, 1.72 | 5.3, 5.1, 5.0 | 4.3, 4.4, 4.1 |
| the same in decompressions | 1,310, 1,000\*, 1,300 | 417, 425, 407 | 1,040, 1,000, 980 | 850, 860, 820 |
| CPU a ballot before the cutoff, ms | 2.1, 2.1, 2.0 | 1.7, 1.6, 1.7 | 2.4, 2.4, 2.4 | 1.9, 1.9, 1.9 |
| p99 of receipts, ms | 96, 147, 76 | 83, 78, 68 | 208, 137, 99 | 91, 75, 72 |
| the largest server, MiB | 373, 390, 373 | 567, 572, 574 | 502, 501, 530 | 528, 534, 517 |
| verifying the record, s | 7.0, 6.5, 6.5 | 2.2, 2.2, 2.0 | 5.6, 5.5, 5.3 | 5.1, 5.1, 4.6 |

\* Flattered by a slow reading of the unit, 5.7 µs.

Without IFMA the baseline took 46 to 53 s, on another such host and with a surge. One round of the present code with IFMA and a surge took 11.8 s, with a p99 of 56 ms
and 3.4 ms of CPU a ballot before the cutoff, since its window is four times as long.

After the result each of the eleven nodes mirrors and verifies the whole record, which nobody waits for. In one run of `37dc194` with IFMA
that took 2.7 ms of CPU a ballot, and brought a server to 1,012 MiB.

**The bottleneck** is dalek's arithmetic on secrets, which is about half of a round with IFMA: decryption shares 18%, masks 16%, and the
prover's multiscalar multiplications 13%. Without IFMA, dalek's vector code and our lanes are both slower, and 20 s would take a round that
is a third cheaper again. [halving-the-input](halving-the-input.md) and [cheaper-secrets](cheaper-secrets.md) say what was
tried. These virtual cores are up to 1.5 times slower when their neighbours are busy, and that varies from hour to hour.

## Failures

Seconds from cutoff to result at 200,000. The busiest servers fail for good when the fourth shuffle step begins.

| | IFMA, now | no IFMA, `9cdb4bc` |
|---|---|---|
| clean | 13.4, 12.8, 12.2 | 32.8, 32.3, 39.0 |
| one killed | 13.8, 12.5, 13.5 | 31.7, 28.7 |
| one paused | 13.4, 13.1, 12.3 | 30.4, 29.9 |
| three killed | 13.9, 14.1, 12.5 | 33.0, 32.6, 35.5 (the last at `a603401`) |

One host flatters these, since the survivors inherit the cores of the dead. [On eleven machines](#on-eleven-machines), three deaths
cost 1.3 to 1.4 times the clean time.

## Intake

600,000 submissions in a minute, which keeps 13 to 15 cores busy with IFMA. These rounds were stopped 4 s after the cutoff, and
the receipts held against the sealed board.

| | p50, ms | p99, ms | unanswered |
|---|---|---|---|
| with IFMA, clean | 42, 39 | 78, 60 | 0 |
| the busiest server killed 6 s before the cutoff | 41, 46 | 655, 699 | 0 |
| without IFMA, `a603401`, clean | 69, 57, 56 | 155, 102, 97 | 0 |
| the same kill | 59, 57, 56 | 764, 749, 729 | 0 |

**Short of cores,** earlier code collapsed. `37dc194` left 136,743 requests unanswered beside a build, `a603401` left 1,133,593 on a host that
withheld processors, and it happened once [on eleven machines](#on-eleven-machines). [The causes](overload.md) are mended. Here are 300,000
submissions in 30 s, with nodes and clients on 16 cores without IFMA, the builds taking turns:

| | p50, ms | p99, ms | unanswered |
|---|---|---|---|
| `56bc00a` | 4,048, 4,168, 3,718 | 18,096, 18,599, 18,910 | 42,095, 50,300, 40,142 |
| now | 481, 223, 118 | 1,578, 579, 354 | 0, and every ballot got in |

That load no longer exceeds the capacity. At one that does, intake now levels off: offered 14,000 a second on 12 cores of a busy host, it
stayed at about 7,000. The rest queue, and what is still queued at the cutoff misses it and may get no answer within a minute. The first
user's peak is about 500 a second.

## More ballots

![Time against the number of ballots](img/time-against-n.png)

| ballots | cutoff to result, s | CPU a ballot, ms | the largest server, MiB | `parmix verify`, s |
|---|---|---|---|---|
| with IFMA, now: 20,000 | 2.14 | 2.2 | 270 | 0.29 |
| 60,000 | 4.74 | 1.9 | 406 | 0.70 |
| 200,000 | 13.4, 12.8, 12.2 | 1.8, 1.7, 1.7 | 567, 572, 574 | 2.2, 2.2, 2.0 |
| 600,000 | 30.2 | 1.5 | 1,237 | 6.1, in 1.4 GiB |
| 2,400,000 | 121 | 1.5 | 2,459 | 20.2, in 1.9 GiB |
| without IFMA, `a603401`: 20,000 | 5.83 | 6.8 | 245 | 0.74 |
| 60,000 | 13.5 | 5.7 | 354 | 1.84 |
| 600,000 | 90.4 | 4.7 | 1,027 | 14.6, in 1.5 GiB |
| 1,326,150, all that got in of 2.4 million | 225 | 5.1 | 2,655 | 33.3, in 1.7 GiB |

Cost grows no faster than the number of ballots. Carried on from 200,000 to 2.4 million, `parmix verify` would now take 56 to 61 s without IFMA, which is too
close to the target to call. Its memory levels off, since it checks fewer shuffles at a time as they grow.

## More servers

600,000 ballots, T = 3, as many batches as servers. Up to six nodes share each 8-core virtual machine with IFMA, at `--threads 2`,
with no mirrors and no added delay. CPU and traffic are the mean of the servers' own counts from the seal to the result. Every run is
in [many-servers.csv](../bench/results/many-servers.csv); none broke a promise or duplicated a shuffle.

    bench/machines.py m72 -n 600000 --rate 3000 --threads 2 --hosts a,b,c,d,e,f,g,h,i,j,k,l --clients m

![Each server's CPU and traffic, and the round's time, against the number of servers](img/work-against-m.png)

| M, on so many machines | 9, on 2 | 18, on 3 | 36, on 6 | 72, on 12 | 9 over 72 |
|---|---|---|---|---|---|
| MiB received, before | 673, 675 | 398, 403, 405 | 295, 292 | 280, 251, 250 | 2.7 |
| now | 621, 626, 622 | 315, 318, 317 | 161, 161, 161 | 83, 83, 83 | **7.5** |
| CPU seconds, before | 177, 133 | 85, 87, 86 | 45, 47 | 34, 27, 28 | 5.6 |
| now | 116, 134, 126 | 67, 69, 64 | 36, 36, 35 | 22, 21, 21 | **5.9** |
| seconds to the result, before | 122, 87 | 73, 77, 76 | 49, 48 | 44, 31, 32 | 3.3 |
| now | 72, 90, 89 | 58, 59, 57 | 38, 37, 37 | 27, 25, 24 | 3.6 |
| CPU seconds a node before the cutoff, now | 102 | 97 | 99 | 107 | 1.0 |

"Before" is `2ed7b14` with the counters of `44d09a3`, and "now" is `fad3d5a`. That also has a faster prover, so the gap in CPU is
not all from scaling. The two did not take turns, and one build's CPU varied by a third on the same machines. The first run of 72
before could not keep up with intake, and sealed 584,289 ballots.

![What a server receives, by kind](img/traffic-against-m.png)

Traffic falls as 1/M now that a node needs only each batch's tally to publish, and certificates no longer go from all to all. At
72 the board is 5.5 MiB of the 83. What is left:

- **CPU** is a third over 1/M at 72. There, 30% of a server's time is outside the cryptography of its tasks, spread thinly over
  messages, the schedule, and every other server's statements. That part grows with M, so little is to be gained past 72 at this size.
- **Time** falls less than work. Some 20 hand-overs each wait for a block, a large board makes blocks more slowly, and all wait
  for the slowest twice. The nine also had a third more cores each.
- **Intake does not fall at all,** since every node checks every submission. From 18 servers on it is most of a server's work,
  though nobody waits for it after the cutoff. 72 servers took 3,000 submissions a second, and not 6,000.

[scaling-with-servers](scaling-with-servers.md) has the profiles.

## Trade-offs

The first three were measured on [eleven machines](#on-eleven-machines) at 400,000 ballots, three runs a side, with the sides
taking turns. Times are from cutoff to result. Every run is in [trade-offs.csv](../bench/results/trade-offs.csv).

| we use | the other side | ours against it |
|---|---|---|
| [nine batches](parallel-or-cascade.md) | a cascade of four shuffles, `2ef3f3a` | 18 to 21 s against 46 to 51, and with three servers lost 29 to 32 against 56 to 58; but 1.5 times the CPU and 1.7 times the record |
| [T+1 verifiers](who-verifies.md) | everyone verifies before decryption, `d74ead5` | 19 to 21 s against 23 to 24, with three quarters of the CPU and half the traffic |
| [as many batches as servers](batch-count.md) | twice and four times as many | 19 to 21 s against 19 to 21 and 22 to 24; with three lost 30 to 31 against 29 to 30 and 33 to 34; all within 0.003 bits of ideal anonymity |
| [eight lanes](eight-lanes.md) | dalek alone | 2.2 to 2.3 ms a ballot against 4.9 to 5.0, at 200,000 on one host; without IFMA, 4.3 to 4.6 against 6.8 to 7.1 |

To repeat those three, build `2ed7b14`, the same with `d74ead5` cherry-picked, and `2ef3f3a` with `--features cascade`. Then run
[bench/machines.py](../bench/machines.py) on all twelve machines, adding `--node N` on each but the clients':

    SAME="--hosts a,b,c,d,e,f,g,h,i,j,k --clients l --parmix ./parmix"
    bench/machines.py b9 cascade b9-lost cascade-lost cascade-b1 --build cascade=./cascade --verify-again $SAME
    bench/machines.py b9 everyone b18 b36 b9-lost b18-lost b36-lost --build everyone=./everyone $SAME

## On eleven machines

Nine 8-core servers and two 2-core witnesses, with the clients on a twelfth machine and 40 ms round trips between all. They
are virtual machines with IFMA, joined by tunnels that use their own cores. Their speed drifts by a fifth within an hour, and
differs by a third between neighbours. The three columns **did not take turns**, so a gap of a tenth between them shows nothing.

    SAME="--hosts a,b,c,d,e,f,g,h,i,j,k --clients l -n 2400000 --runs 1 --timeline"   # and --node N, on all but l
    bench/machines.py b9 --mirrors --rate 5000 --verify-again --restart 4 $SAME
    bench/machines.py b9 b9-lost $SAME
    bench/machines.py b9-lost --lose 0,3,6 $SAME

Every run of `a603401` is in [full-size.csv](../bench/results/full-size.csv), and the older ones, from `2f3154f` to `84c1eae`, are in
[eleven-machines.csv](../bench/results/eleven-machines.csv). **Two of its seven rounds failed;** both are described below,
with two more rounds that had a fix. The present code has had [one round here](#the-present-code-on-thin-links).

| target at 2.4 million | baseline | earlier code | `a603401` | verdict |
|---|---|---|---|---|
| Cutoff to result within 3 minutes | 167 s | 92.2, 92.4 s | 82.5, 84.9 s | met |
| Within 6, with three neighbours lost mid-mix | | 121 s | 112 s | met |
| The same, with every third server lost | | 118 s | 117 s | met |
| Within 10, on 100 Mbit/s links | | 460, 414 s | 421 s with sending capped; with receiving capped too, **stuck**, and 406 s after a fix | **missed** once; [reproduced and mended](#thin-links-on-one-host), and met by the present code in 402 s |
| Under 4 GiB a server, with its own verification | 3.0 GiB | 2.8 to 3.4 GiB | 3.0 GiB; 2.0 without a mirror | met |
| 5,000 submissions/s with p99 under 1 s | 222 ms | 219, 213 ms | 220 ms | met |
| The same at 10,000/s, which is not a target | | 314 ms | 363 to 535 ms; **one collapse** | |
| A node restarts on a full board within 30 s | 6.6 s, after a power cut | | 10.2 s, after a kill | met |
| A record of at most 3 KB a ballot | 2.83 KB | 2.83 KB | 2.83 KB | met |
| CPU a ballot, cutoff to result | 3.5 ms | 1.9, 1.8 ms | 1.8, 1.8 ms | |
| CPU a ballot before the cutoff | 1.5 ms | 1.6, 1.6 ms | 1.5 ms; 2.0 at 5,000/s | |
| Verifying the record on 8 cores | 201 s | 46 to 63 s | 53 to 70 s; `parmix verify` alone 50 s, in 1.9 GiB | |

Servers were killed once three eighths of the shuffles were accepted, about 25 s after the cutoff. The restart came after the
result, and is timed until the node answered again at its former height. With mirrors, each server had verified its own copy
within 95 s of the result, and the witnesses took over five minutes; a stray process may have slowed both. The first search of the comments adds some 0.6 GiB to a node.

![Each server's tasks in one round](img/timeline.png)

The round of 84.9 s. A server's upper row is what it makes, and the lower what it checks; the dotted line is the result. A hairline
is the release of a shuffle that was made in advance. All wait for the slowest twice: between the phases, and before decryption.
The bottleneck is making shuffles and shares: [following-the-bottleneck](following-the-bottleneck.md). The five shares after
80 s were waste, [since mended](full-links.md#spare-shares). The other clean round had two.

**Thin links** were capped from the cutoff on. With each machine's sending capped, no shuffle was made twice, but there were 62
shares where 36 would do, and decryption took 102 s. With receiving capped too, the round choked on spare shuffles: after 295 s there
were 55 offers and only the first step was accepted, and we stopped it. With `4563384` picked onto that commit, the same seed on other
machines took 406 s and no spare shuffle. We saw no [stall of the board](takeover.md#full-links) in that run, so it does not show that
the fix was the cure. (In a first try the cap was not applied: that round took 82.4 s, and we stopped before verifying it.) In the 460 s run the cap came 7 s early, and 27,837 ballots
missed the cutoff. Intake on such links has not been measured; by arithmetic they carry about 3,500 a second.

**Intake collapsed once** in eight rounds at 10,000 a second, before any server was killed. Only 145,237 ballots reached the board, and
2.3 million requests went unanswered. Every receipted ballot was counted. The servers were nearly idle, while the clients' machine sent
6 s late at the median, and the hosts were withholding processors from it and from one server. One machine could not play so many
retrying clients: we [reproduced that on one host, and mended it](overload.md).

**Ten million** ballots, once, at `2f3154f`, at 10,000 a second (p99 228 ms) and without mirrors: the result came after 320 s, at 1.6 ms of
CPU a ballot and 5.8 GiB in the largest server. The record, 28 GB, verified in 265 s on 8 cores.

### The present code on thin links

One round of 2.4 million, with 40 ms round trips and each node capped at 100 Mbit/s both ways from 1 s after the cutoff. To save machines, the
servers had only 3 cores each.

    bench/machines.py b9 --rate 9000 $SAME

The result came after **402 s**, from exactly the 72 shuffles, 36 shares and 9 outputs that are needed. The links were the bottleneck: a server received 2,470 MiB,
which takes 207 s at that rate, and used its cores a quarter of the time. Intake before the cap was 9,000 a second with a p99 of 346 ms. The round took 1.1 ms of
CPU a ballot and 1.7 GiB in the largest server, without mirrors, and its record verified in 54 s on 8 cores. The other rows of the table
above were not repeated.

## Thin links on one host

    bench/thin_links.py b9 -n 60000 --rate 1000 --threads 2 --lead-s 25 --give-up-s 600 --mbit 4 --queue-ms 4000

Eleven nodes in network namespaces, with 40 ms round trips and each capped both ways from the cutoff on. At 4 Mbit/s, 60,000 ballots stand for
1.5 million at 100, but [scaling down is harsher](full-links.md) than the real thing. Each cell is one round: its time, and the shuffles,
shares and outputs that were offered, where 72, 36 and 9 are needed. Up to six rounds and a compiler shared ten cores, so the old ones
took in only 54,500 to 60,000 ballots, and small gaps in time show nothing.

| links | `1f9eac4` | `6dc3479` |
|---|---|---|
| 4 Mbit/s, queues of 50 ms, `--mtu 4000` | **no result** in 600 s; 227 shuffles | 247 s; 72, 36, 9 |
| 4 Mbit/s, queues of 1 s, `--outage 20 28` | **no result** in 600 s; 71 shuffles | 300 s; 72, 36, 9 |
| 4 Mbit/s, queues of 4 s | **no result** in 600 s; 83 shuffles | 294 s; 74, 36, 9 |
| 8 Mbit/s, queues of 1 s, `--tcp bbr` | 184 s; 72, 46, 10 | 141 s; 72, 36, 9 |
| 8 Mbit/s, queues of 4 s, `--tcp bbr` | 162 s; 72, 36, 9 |  |
| 8 Mbit/s, queues of 1 s |  | 137 s; 72, 36, 9 |
| The same, with three neighbours lost |  | 205 s; 75, 36, 9 |

[thin-links.csv](../bench/results/thin-links.csv) also has three old rounds that took in under half of their ballots and did not choke, and six of two drafts,
which did not either.

Without caps, 64,000 ballots on ten cores, in seconds to the result, the builds taking turns. The new one also has a cheaper shuffle.

| fault | `1f9eac4` | `6dc3479` |
|---|---|---|
| none | 15.8, 16 | 12.5, 12.9 |
| one killed | 16.7, 16.2 | 14.3, 13.4 |
| three killed | 16.7, 14.5 | 14.4, 13.6 |
