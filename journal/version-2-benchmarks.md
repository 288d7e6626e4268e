# The last figures of version 2

2027-01-05. Replaced by [the benchmarks](../docs/benchmarks.md) of version 3. The commands are as they stood at `06a8b35`.

An outsider has verified a round of 2.4 million ballots **44 to 48 s after the cutoff**, and 65 to 69 s after it when three servers are cut off
mid-mix. Version 1 (`1c2db67`) took 203 to 211 s and 234 to 246 s. Some other targets are missed, and the tables say which.

Every run is a [rehearsal](../docs/rehearsal.md) with a new seed, real processes, 140-byte comments, servers of uneven popularity, and 4% retries and bad
requests. No run gave a wrong answer. The figures are of the released code, `3506baa`, unless they name another commit. The finished runs are in
[version-2-machines.csv](../bench/results/version-2-machines.csv) or [version-2-one-host.csv](../bench/results/version-2-one-host.csv).
The journal has [earlier runs of version 2](version-2-first-benchmarks.md), and [more servers and ballots on version 1](version-1-benchmarks.md).

## From the cutoff to a verified result

Nine 8-core servers and two 2-core witnesses with AVX-512 IFMA, 40 ms apart, and one more 8-core machine for all the clients and the auditor.
Ballots came at a steady 15,000 a second until the last millisecond. Each run had its own virtual machines, whose speed differs by a tenth or more.
Version 1 ran on other such machines on the same day, at 10,000 a second, in turn with an earlier commit of version 2.

| 2.4 million ballots, in seconds | version 1 | version 2 | target | |
|---|---|---|---|---|
| verified by the auditor | 211, 203, 210 | 47.9, 48.4, 44.2 | 90 | met |
| the same, three neighbours cut off silently mid-mix | 234, 238, 246 | 65.6, 65.1, 69.2 | 110 | met |
| the result is served | 72.1, 72.8, 71.7 | 45.8, 46.5, 42.7 | 45 | **met once in three** |
| the same, three cut off | 111, 106, 105 | 63.6, 63.8, 67.6 | 70 | met |
| the result is served on 100 Mbit/s links | 354, 400, 405 | not run at this size | 260 | **not shown** |
| comments apart, at `f425b65`: the answers are served | | 23.0, 22.3, 22.4 | 0.6 of 45 | met |
| the same: everything is served | | 67.0, 68.5, 67.3 | 1.7 of 45 | met |

- **Memory.** The largest server held 3.1 GiB and the auditor 2.9 GiB. The record is 5.3 GB, and checking it offline takes 35 to 42 s.
- **The cut** came 14 to 16 s after the cutoff, and 28 s after it in version 1.
- **The bottleneck** is the chain of eight steps. In each, a batch is shuffled and then travels to the next server, and the two do not overlap.
  A server's cores are busy for a little over half of the time.
- **On 100 Mbit/s links,** 800,000 ballots were served after 83.5 s and verified after 117 s, once. The seal took 13 s of that, because the cap began a second
  before the cutoff, when ballots came faster than such a link can carry them. Three times the rest is 211 s, which is an estimate and no measurement.
  The last run at full size, 363 to 385 s, came before [the change](pieces-and-windows.md) that is meant to shorten it.
- **Three neighbours who ration their blobs** cost 2.1 to 2.4 times the clean time in single, smaller runs and in simulation. The target is 2: **missed**.

## The cutoff and the slowest receipts

On the same machines. A ballot needs 20 ms to reach a server, and promise 7 covers those begun 250 ms before the cutoff. It held in every run.

| ballots a second, and faults | sent before the cutoff and refused | the earliest, ms | receipts: p99 and slowest, ms | seal, s |
|---|---|---|---|---|
| 15,000, none; three runs | 208, 569, 325 | 20, 38, 25 | 308 to 312; 403 | 0.4 |
| 10,000, three paused 10 s before; `373065f` | 285 | 35 | 617; 1,148 | 1.1 |
| 10,000, three censors; `373065f` | 254 | 39 | 608; 655 | 0.4 |
| 10,000, three liars; `373065f` | 209 | 31 | 592; 947 | 0.4 |

At 600 a second, version 1 refused ballots sent up to 6 s before the cutoff under those faults, and its p99 was 3 to 6 s.
[The journal](version-2-first-benchmarks.md#the-cutoff-and-the-slowest-receipts) has that comparison for eight kinds of fault.

**These runs' clients flatter the servers.** One process plays them all, so it sends [many ballots in a request](bundles.md), over few connections and
without TLS. [Members with browsers](the-door.md) cost far more. The first user's peak is about 500 a second.

## On one host

200,000 ballots at 9,000 a second, with all nodes on 32 cores, and no mirrors or auditor. The versions took turns.

| | version 1 | version 2 | target | |
|---|---|---|---|---|
| seconds to the result, with IFMA | 14.3, 13.5, 14.3 | 9.9, 9.4, 9.6 | 6 | **missed** |
| CPU a ballot there, in dalek decompressions | 378, 459, 487 | 305, 293, 300 | 250 | **missed** |
| seconds without IFMA | 33.3, 30.9, 26.9 | 27.1, 22.7, 22.4 | 20 | **missed** |
| seconds on the portable backend, at `e548db9` | | 68.9, 72.9, 76.5 | | |
| CPU a ballot before the cutoff with IFMA, ms | 1.59, 1.58, 1.52 | 0.82, 0.79, 0.83 | 0.8 | **met once in three** |
| the same without IFMA | 2.05, 2.03, 1.81 | 1.14, 0.91, 0.87 | 0.8 | **missed** |
| p99 of receipts with IFMA, ms | 64, 62, 61 | 114, 112, 114 | | worse |

One host is limited by its cores, and they by [products in the field](fewer-additions.md). Hosts vary: on a quicker one with IFMA, version 1
took 10 to 11 s and an earlier version 2 took 8 to 9.

**At 25,000 ballots a second for a minute,** with IFMA, all 1.5 million were counted, and p99 was 152 ms against a target of 500. That was one run, stopped after its
record was checked and before the rehearsal's own verdict. Without IFMA, at `373065f`, p99 was 484 ms, and an earlier run on a contended host
[left out 81,000](bundles.md#measured).

## How to repeat them

    cargo build --release
    git worktree add ../v1 1c2db67 && (cd ../v1 && cargo build --release)
    bench/run.py headline simd intake cutoff liars tracks --old ../v1/target/release

For separate machines, start [bench/machines.py](../bench/machines.py) on all twelve with the same arguments, and `--node N` on each but the clients'.
Cuts and caps on links are yours to apply.

    SAME="--hosts a,b,c,d,e,f,g,h,i,j,k --start 1800000000"
    bench/machines.py new new+cut-mid-mix -n 2400000 --rate 15000 --lead-s 175 $SAME
    bench/machines.py new+paused new+censors new+liars -n 200000 $SAME
