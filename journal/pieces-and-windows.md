# Pieces, windows and starved checkers

2027-01-05. In force, but for the rules that [taking-heuristics-out](taking-heuristics-out.md) deleted.

## The problem

On 100 Mbit/s links, 2.4 million ballots took 323 s with no auditor and 363 to 385 s with one. A server's bytes need only 138 s.

We played the round at half its length on one host, with real TCP: a twentieth of the ballots on links a tenth as fast.

    bench/thin_links.py lean --mbit 10 --mtu 6000 --tcp bbr -n 120000 --rate 3000 --threads 1 --after-s 300 --logs logs

`logs/links.csv` then says how full each link was in each second. It showed three things:

- **Stragglers.** A step's bytes take 7 s. Most batches took 10, and now and then one took 17 to 20, while TCP gave its connection little of a shared link.
  Only its author had the blob, so it could not catch up, and the re-deal waited for it. The first phase ended at 40 s for one batch and at 57 s for another.
- **Queues.** A tenth of the time, over 0.6 s of bytes stood in front of a node's votes.
- **The auditor** began its downloads in the gaps between steps, when no node refused it, and they then ran on into the next step. It cost the mix a quarter more time.

## What we built

- **Pieces that prove themselves.** A blob has up to 256. BLAKE3 is a Merkle tree, so a piece and eight hashes can be checked against the blob's name, as in
  Bao. No format of the record changed. The `bao-tree` crate does this too; our 80 lines use BLAKE3's own interface for subtrees, and store nothing beside a blob.
- **Relaying,** as in BitTorrent. With each heartbeat a node announces which pieces it has, and others take them from whoever should answer soonest. A
  shuffle still leaves its author only once the journal has it.
- **Windows.** A node asks only for what its link carries in about 200 ms, and gives the most urgent blob half of that.
- **Pacing for auditors,** in place of refusing them. On a thin link they get a quarter of the best rate that one download has had.

Seconds from the start of the mix to the result. The host was shared, with a load of 10 to 290 on 32 cores, and each figure is one run. The rounds before the change took in 2% fewer ballots.

| | before | after |
|---|---|---|
| no auditor, BBR | 129 | 108, 105 |
| no auditor, Cubic | 124 | 112 |
| no auditor, 18 batches | | 102 |
| an auditor follows | 161 | 110, 117 |
| that auditor has verified it, from the cutoff | 173 | 159, 181 |
| a sender's queue in ms, 90th percentile, with an auditor | 750 | 320, 350 |
| 60,000 ballots on 400 Mbit/s, two threads a server | 11.3 | 11.6 |

The runs of 108 and 112 had somewhat wider windows. Two runs without an auditor, 105 and 102, were stopped before their record had been fetched, so their results were not judged.

The simulation shows none of this gain: 91 s, against 88 before. Its links share themselves out evenly, so it never had stragglers.

## Starved checkers

Relaying alone left liars as dear as before. In the timeline, one offer of a liar was waited for 37 s, and then its honest checkers were demoted for their delay, and four
batches fell to one server. But a checker knows within seconds that nothing comes. It now announces that, and another is called at once. Its word costs only itself
its duty. An author is demoted once T+1 servers have said it. Simulated seconds, four seeds each:

| thin links; clean is 91 | relaying alone | and starved checkers |
|---|---|---|
| one liar rations | 163 to 182 | 124 to 134 |
| three neighbours ration | 339 to 469 | 214 to 219 |
| three neighbours withhold | 197 to 204 | 179 to 185 |
| three neighbours killed, for comparison | 132 to 134 | |

On fast links the simulation has three neighbours who ration at 37 to 40 s, against 41 to 44 with relaying alone and 27 when clean. **With real processes nothing was gained:**
30,000 ballots on 400 Mbit/s took 11.7 s clean and 24.8 s with those liars, and 23.3 s before the change, once each. They shuffle every batch out of turn, which probably
leaves their own duties just in time, and the simulation does not charge them for that work. An earlier pair of runs, on a host with a load of 200, was stopped unfinished at 50 s on both sides.

## Wrong guesses

- We expected to need a shuffle's output sent before its proof. A shuffle is made while the step before is still arriving, so on a thin link it is ready in time.
- A peer that was not known to have a blob was at first asked again every second. With a hundred withheld blobs that was a thousand requests a second, and two simulations did not end.

## On real machines

Nine 8-core servers, 40 ms apart, at `3506baa`. On fast links 2.4 million ballots were served after 42.7 to 46.5 s, against 44.0 to 46.1 before, although
[the arithmetic](fewer-additions.md) had become cheaper meanwhile. So pieces gained nothing there, and may cost a little. In a round of 800,000, the first blob took 1.4 to 1.9 s to
arrive and later ones 0.5 to 1.0 s, since windows begin small. On 100 Mbit/s, 800,000 were served 70 s after the seal and verified 34 s later, once.
We had meant to run the full size, but starting the machines for seven rounds at once used up a third of our hours.

## Left

- **Three neighbours who ration still cost 2.4 times** the clean time on thin links in simulation. They also download every batch, and nothing stops that.
  A peer that ignores its windows takes more of a sender's link than honest ones do; only a fair queue at the sender would stop it.
- **The auditor falls behind on thin links.** It got a tenth of each link, since one download's best rate is well under the link's, and it catches up after the result, while nodes
  fetch the plaintexts. So it finished no sooner than before. A smaller `PUBLIC_RATE_DIVISOR` would trade the time of the result for that of its verification. We did not measure that.
- **Fast links gained nothing.** Their cores idle while the next blob travels, and only more batches fill that gap. A small round pays 0.2 s a step for the vouches' block.
- **Large blobs on fast, distant links** are beyond this emulator. Where TCP restarts slowly after a pause, small requests may gather speed later than one long one.
