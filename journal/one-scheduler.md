# One scheduler, for the server and the simulator

2027-01-05. In force, but for the rules that [taking-heuristics-out](taking-heuristics-out.md) deleted.

## The problem

A newcomer's reading found one piece of work passing through nine types, among 23 constants in six files. "The link is full" was decided in
one file and acted on in four. The choice of whom to fetch a blob from lived in the server's async code, so the simulator had a
copy of its own. That copy asked one peer after another, never two at once, and had no timeouts.

## What we did

| before | now |
|---|---|
| `Chore`, `Subject`, and two types named `Queue` | `Job`, with `Job::duty`, and one `Queue` |
| `Work`, which read like a fourth kind of task | `OfferId` |
| constants beside their users | `core/tuning.rs`, each with its reason |
| the link's load inside the failure detector, and again inside the fetcher | `core/peers/link.rs` |
| hedging in `server/transfer`, and a copy in the simulator | `core/peers/downloads.rs`. Both drivers only open the requests that it lists |
| the worker among the mixer's files | `core/worker`, the only part that reads blobs or uses the round secret |

We did not merge `Duty` into `Job`. The scheduler would then have to say what it does with a deal or a coin share in every match.
`Offer` and `Offered` stay apart as well: one is signed bytes, and the other is what the board has made of them.

## What the real hedging showed

We meant to change no behaviour. But with the real code in the simulator, two fault tests failed, and both were faults of the node.

- **A liar that rations its blobs took 43.3 s, against a bound of 43.** One of its offers out of turn was checked at each step, so that a false
  one would be named. A true one got its vouches and won, and pulled a batch off its route on to a busy server. Such a *spot check* now only
  accuses, and one that finds nothing is the last in its phase. The rest of the time was a wait of 7 s for its share. Spare shares are now called for sooner, once T+1 other batches have outputs on offer.
  The case takes 37 to 41 s.
- **A chain of lost shuffles was waited for twice,** 82 s where the bound is 75. The 30 s before computing a lost blob again started anew whenever
  another blob came back. It now runs from the first loss. A server that catches up over a thin link may thus compute a shuffle that it
  could have fetched, which is harmless.

Three fault tests changed with this, and none in its bounds. The simulator's transfers are now the node's. The test of a false share that
is never named depended on a pause falling between two messages, and now tries four moments. The test of a lost sole copy used liars who
won out of turn, which they no longer can, and now uses liars whose turn it is.

## Liars who are just in time

A timeout is 1.5 s and three times the median, and starts again with each delivery. So a server that is merely slow was never passed over.
Simulated seconds to the result, with a second a shuffle, where a healthy round takes 28 and one with three dead servers 41:

| three neighbours are | timeouts alone, 8 seeds | delays add up, 4 seeds |
|---|---|---|
| twice as slow | 46 to 50 | 44 to 47 |
| 3 times | 71 to 75 | 44 to 48, and once 65 |
| 4 times | 80 to 105 | 44 to 52 |
| 5 times | 95 to 129 | 45 to 54 |

    cargo test --workspace --test simulation timings -- --ignored --nocapture

Now what a duty takes beyond 1.9 times the usual is added to its server's total, and a total of more than a step gets the server called last
(`scheduler/demotions.rs`). Three wrong turns on the way, each of which demoted honest servers:

- Timing each duty from its server's last delivery. On a full link three blobs arrive together, so the first check seems ten times slower than the rest.
- Allowing 1.4 or 1.65 times the usual. That gave 40 to 44 s above, but demoted a server that was only 1.55 times the median.
- Demoting although three servers were absent. On thin links that took 290 s instead of 180, so absent servers now count towards the limit of T.

An offer that later ones have overtaken is also no longer excused by a full link. On thin links, three withholders had been waited for 90 s.

## Left

- **Twice the healthy time is not a guarantee.** One of the 16 runs above took 2.4 times as long. These liars are slow at everything, and one that chose its delays
  could do worse. An author that sends slowly adds to its checkers' totals as well as its own.
- **On thin links, liars still cost 3 to 6 times the healthy time** in simulation. They can also just download everything, and nothing stops that.
- **Three liars and one lost disk** can still stop a round. A second honest holder takes T+2 signers, and so a third more checks and bytes in every round.
