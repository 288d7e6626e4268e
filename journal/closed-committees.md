# Closed committees, and keeping links and cores busy

2027-01-05. In force, but [work-follows-speed](work-follows-speed.md) keeps the ring only for equal servers.

## The problem

In the ring, the T servers after an author checked it, so each step brought in one checker that had to download the input as well. And
a server did one thing after another: it waited for three blobs that all arrived at the same moment, and then computed while its link stood idle.

## The ring against closed committees

Now the four servers that shuffle a batch in a phase check each other, and the last four decrypt it. The ring is `6dc01e3`, and `affa12a` is the change.

| | ring | committees |
|---|---|---|
| 2.4 million, result served | 55.5 s | 52.6 s |
| the same, verified by an auditor | 62.9 s | 62.1 s |
| MiB that a server receives | 2,399 | 2,106 |
| simulated, fast links: clean | 26.5 to 26.9 s | 26.9 to 27.7 s |
| three neighbours killed | 38.5 to 39.9 s | 39.8 to 40.5 s |
| simulated, thin links: clean | 122 to 125 s | 88 to 89 s |
| three neighbours killed | 177 to 197 s | 161 to 172 s |

The real rounds ran once each, at the same time, on two sets of nine 8-core virtual machines with IFMA, 40 ms apart. Such machines differ by a tenth or more,
so only the bytes are a sure gain there. The ring did not lose servers on real machines. The simulated rows have four seeds each; their ring is the
present code without the committee's sort in `Scheduler::candidates`. Committees stay, since they cost 3% at most and win where links are thin.

We had missed one consequence, and an independent check found it: a false share from a server outside the committee was no longer looked at, so its
author went unnamed. One such share of each server is now checked, and the vouches that end the round wait up to 1.5 s for the verdict.

## The order of downloads

A server should get first the blob that it shuffles next, and work on it while the others arrive. Simulated seconds on thin links:

| rule | clean | three killed |
|---|---|---|
| all side by side | 91 to 93 | 179 to 191 |
| the next starts when the link is under 60% of its best rate | 92 to 104 | |
| under 25%, `d544f65` | 116 to 123 | 177 to 197 |
| side by side, with four connections for the most urgent | 88 to 90 | 163 to 168 |

Holding downloads back was our first plan, and it lost. At 60%, a download that shared its sender looked slow, a second began, and that slowed a third
node, until all ran side by side again. At 25%, links stood idle.

A plain socket test on the real machines then showed that one TCP connection carries 68 MB/s over 40 ms, and several 135 to 200. So a blob now
travels in pieces of 8 MiB, and urgency is a number of connections ([since replaced](pieces-and-windows.md)). That needs no estimate of the link, and never leaves it idle. Downloads also begin when an
offer is gossiped, a block before it is final.

## What the timelines showed

One round a row, on three sets of machines. [Every run](../bench/results/closed-committees.csv) is kept.

| build | round | served | verified |
|---|---|---|---|
| pieces, one-row proofs | 2.4 million | 56.0 s | 64.5 s |
| the same | 2.24 million, three paused at step 3 | 69.6 s | 74.8 s |
| `3df612a`, which has proofs in blocks | 2.4 million in 18 batches | 49.2 s | 55.6 s |
| `c38ff3d` | 1.2 million | 28.1 s | 29.6 s |
| the same | 1.2 million, three paused at step 3 | 35.3 s | 36.5 s |
| the same | 1.2 million, 100 Mbit/s | 181 s | not seen |

In the second round, intake was overloaded at 13,000 ballots a second. The last one's clients gave up before it ended, and its time is from a server's log.

**We had expected the links to be the bottleneck, and on fast links the cores are.** A server computed for 41 of 52 s. So pieces alone gained nothing: the
first row is slower than the round before it, with checks that were a sixth slower too. The same timeline showed a finished shuffle waiting 3 s for its release
behind the next one. A release now has no queue, and a server works first on the batch that is furthest behind. With blobs kept in memory and hashed on all cores,
a release takes 0.1 s for 1.2 million, where it took 0.3 to 0.6 s for twice as many.

With nine batches a server's cores still stand idle for a fifth of each step, while its next input is on its way. With 18 they do not, since one batch fills the
other's gap. That is one run, and [an older comparison](batch-count.md) found no gain, so the default stays.

**On thin links the auditor was the trouble.** It asked nodes for blobs that they lacked, and they fetched those for it: 150 MiB more for a server, and
330 for each witness, all from links that the mix needed. Since `5df6254`, a node fetches nothing for the public from the track that is being mixed, and a node on a
thin, full link asks auditors to wait. **That has not been measured on real links.** The first step had no auditor yet, and still took 11.7 s for 6.8 s of bytes.
At that rate 2.4 million would take about 240 s.

## Not built

- **Sending a shuffle's output while its proof is made.** Six of eight shuffles are made before their input is final, and nothing of them may leave until it is.
  It would take a second digest in the journal and a new kind of gossip, to save about half a second a step.
- **Compressing plaintexts.** They are 7% of a server's bytes, and full comments would hardly shrink.
- **Noticing silence sooner.** Three paused servers were passed over after about 2.3 s. The rest of their cost is six servers doing the work of nine.
- **Mirroring during the mix.** Nodes mirror after the result. With the cores as the bottleneck, verifying all 72 shuffles beside their own 24 would about double the mix.
