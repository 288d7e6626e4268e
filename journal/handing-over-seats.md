# Handing over seats

2027-01-10. In force. It follows [why-servers-idle](why-servers-idle.md), and adds to [work-follows-speed](work-follows-speed.md).

## The problem

2.4 million ballots on nine 8-core servers took 25 to 31 s, and the servers were 49 to 58% busy. We guessed that all wait for the slowest. Four rounds' logs show that to be half of it:

- With two jobs or more, a server uses all that its host gives: 4.2 to 6.6 cores. With one it uses three quarters of that.
- The slowest server has no job for 2 to 5 s, and most others for 6 to 14 s. For half of that a download is under way.
- A server's rate is 0.66 to 1.25 times the mean. Its rate in the early work foretells that badly (r = 0.58), and so does its rate a few seconds before (0.65).
- A round in which hosts took only 6% was hardly quicker. With two batches for each server, every barrier drains for 2 to 3 s.

## The options, in a model

[The model](patches/mix-model.patch) is a list schedule with shared cores and links, and speeds that drift. Its costs are fitted to those logs by least squares. It is no proof: its links and its drift are guesses.
We did not use the lab's simulation for this, since each design would have had to be built first. Seconds to the result, the mean of 16 seeds:

| | alone | with 36 batches and shares ahead |
|---|---|---|
| as it was | 26.8 | 25.3 |
| 36 batches | 26.5 | |
| shares made ahead, in memory | 25.9 | |
| no barrier before decryption, which would break a promise | 26.1 | |
| seats by speeds that are measured before the cutoff | 26.5 | 25.0 |
| the least busy member combines | 26.5 | 24.4 |
| each batch is bound to the least busy servers when an earlier one ends | | 26.8 |
| **a server that is behind hands over seats** | 26.1 | **22.4** |
| the same, but by the length of queues and with no rates | | 23.8 |
| the same, and the combiner's role moves by itself too | | 22.8 |
| the same, with 54 batches | | 22.5 |
| the same, with chained late batches | | 22.0 |
| the same, and comments rank with the answers, which then take 20 s for 10 | | 24.4 |

**No change gains a second alone, and the three together gain 4.4.** Seats of 18 batches are too coarse to move. Small batches only queue at the slow server. Shares ahead help only servers that are idle before the barrier.

- **Late binding lost,** which we had expected to win. The last batches begin late, and each is a chain of four transfers.
- **Stealing single jobs was not built.** A check by an outsider needs two layers, which take longer to come than most queues to clear. A seat needs one layer for all that is left of it.
- **Rates matter, and the exact backlog does not.** What the board shows of each server's work served as well as its real queue.

## The design

Each server says in its heartbeat how much work it has lately done for each second in which it had any. From that and the board, a server works out when each will end.
If it is later than the (T+1)th by three times a seat's work, it names an heir for that seat in a `Handover`. All nodes then exchange the two in that batch's route.

- **It is on the board,** since in gossip a liar could name an heir to all but that heir, who would then time out.
- **The giver decides.** A taker could take an honest server's work and sit on it. A handover by a server with no seat, or a second one of the same seat, is ignored.
- **The giver has not begun its shuffle,** and starts nothing for that batch until the board has answered. So nothing is made twice.
- **A server whose speed missed the seal** may take seats from anyone, at the rate that it expects: see [bug 1367](bugs/bug-1367-a-restarted-server-does-not-mix.md).
- **A thin link publishes no rate,** and neither gives nor takes. Those servers already send at two thirds of their links.
- Stated speeds stay: a meeting has nothing to measure, and servers of 8 cores and 1 would move most seats. Demotions stay for liars. So this replaces nothing, which we had hoped for.

In the lab's simulation, with 36 batches and one queue on each server:

| | fixed seats | handovers |
|---|---|---|
| equal servers | 34.4 s | 34.4 s, and none moves |
| two are 1.6 times slower than they said | 55.0 s | 40.9 s, and nothing is made twice |
| 4, 4, 2, 2, 2, 1, 1, 1 and 1 cores that all state the same (18 batches, an earlier draft) | 80.9 s | 51.8 s |
| three are lost at the first step | | 53.2 s |
| three hand every seat to one victim, or to each other | | 38.8 s |
| three are 1.5 times slower, and claim the highest rate | | 51.2 s |

**Our mistake.** Until six rates were known, all counted as equal. So fast servers with many seats gave them to slow ones, and a round took 49 s for 43. We first blamed slow heirs, and added a floor for the heir's rate, which changed nothing there.
It stays, since a batch on a much slower server would be the last. Now no seat moves until the rates are known.

## On nine 8-core machines

One round each, with the same seed, and hosts that took 6%. The builds also differ by the chain and by others' changes, so **no change here has a measured gain of its own.**

| | result | verdict | servers' CPU | busy | made twice | largest server |
|---|---|---|---|---|---|---|
| that morning's tree | 25.3 s | 31.6 s | 1,035 s | 57% | | 2,299 MiB |
| with cheaper transfers and jobs | 24.2 s | 26.0 s | 1,079 s | | 9%, as below | 1,836 MiB |
| and all three changes | 22.7 s | 24.7 s | 1,009 s | 62% | none | 1,676 MiB |

Servers made 17 to 53 shuffles, and the drain before the comments' decryption is gone. **The aim of 85% is missed.** Cores that waited for a download or for other servers fell from 14% to 9%, and 15% idle while a job runs.

| jobs running on a server | 0 | 1 | 2 | 3 | 4 | 5 or more |
|---|---|---|---|---|---|---|
| for how long, s | 2.3 | 3.2 | 5.9 | 4.9 | 4.3 | 1.9 |
| its idle cores, of 8 | 6.0 | 2.6 | 1.5 | 1.2 | 1.0 | 0.95 |

So a third job in each lane would gain 3% at most, and in the model it loses a second. One core stays idle beside forty threads. We suspect a lock or the kernel's placing of threads, and took no trace.
The server with the lowest rate, 0.7 of the others', was left with too little: it gave seats away and was too slow to be an heir. And the quickest got seven batches to combine, for a mean of four, and ended last.

## What 36 batches cost

The model gives 2% more CPU and 7% more bytes, with the handovers. By `bench/early_anonymity.py`, at 40% known, the worst sender of 2.4 million loses 0.0038 bit for 0.0031, and of 12 million 0.0059 for 0.0045.
Early work at 2.4 million is kept only if 55% of the inputs came before the early seal, where 43% were enough. A link counts as thin from half the time, and a silence as absence after 1.6 s for 2.6: no server stood still for more than 0.4 s in five rounds.

## A demotion that outlived its cause

In one real round a server lost half its cores during the early work, and was demoted for its delays. A server never demotes itself, so after the seal it and its stand-ins both made each of its shuffles, 9% of all.
It won 20 of 21, but wins do not pay off delays. The delays of early work are now forgotten at the real seal, which gives liars one more wait.
**The same can still follow a slow spell in mid-mix.** We did not manage to bring that about in the simulation, and so changed nothing for it.

## What stands in the way

| in the model, with all three changes | result |
|---|---|
| 1,000 s of CPU, and links of 160 MB/s | 22.4 s, with 83% of the given cores in use |
| links of 280 MB/s | 22.0 s |
| 690 s of CPU | 18.8 s |
| both | 16.1 s |
| no arithmetic at all, and 280 MB/s | 10.9 s |

The last row is sixteen steps and two decryptions, each with a transfer and two blocks, and 1.4 GB into each server. So a third of 0.5.0's time needs fewer bytes and fewer steps, and no schedule gives that.

- **The late batches** take 2.8 s at under half the cores. Chaining them would gain 0.4 s. Their downloads are also slow to start: 6 MB took 0.3 to 0.5 s, since `Pace` learns the link's rate only from what it has been asked to carry.
- **The last decryption** takes 4.3 s, in which each server takes in a quarter of a gigabyte. Splitting a batch among four combiners moves as many bytes.
- **A closing surge.** With 39% of the rows in late batches the model gives 27.1 s, and gave 31.7. A second early seal, which leaves 25%, would give 24.7. That is the 9% of [holding-back-less](holding-back-less.md) again, for a new argument about anonymity, so it is still not built.
