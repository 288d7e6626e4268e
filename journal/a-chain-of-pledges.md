# A chain of pledges

2027-01-10. In force. It replaces [a-chain-of-named-outputs](a-chain-of-named-outputs.md). **The aim of 1.5 s for a meeting is missed:** it takes 2.1 to 2.35 s without IFMA, where it took 3.1.

## The problem

A meeting waited for thirteen blocks in a row, with its servers 11% busy. An output could leave only once its input was accepted, so four proofs and four checks followed each other.
The rule behind that is the brief's: a server publishes at most one shuffle for a batch and step, even after it has lost every disk. So the final board alone must say which input it shuffles.

## The designs

| | how the board fixes an input early | what it needs | |
|---|---|---|---|
| named outputs | the author names its output, and that is every server's next input | two statements, a timeout to abandon a name, and a number for each slot in the proof, the secrets and the journal | A server can then publish two shuffles for one batch and step, under two numbers. That bends the brief's rule |
| an offer as the name | the first offer for a step | one field | The proof stays between two steps: about 65 ms more a step, by estimate |
| the author names its follower | a name binds that one server | one statement | A liar can put an honest server out of every step of every batch, and so steer a large round |
| **a pledge** | the follower binds itself | one statement | Built. Its block begins 20 ms later than a name's, which the download and the permutation hide |

A server that hears of the output before its step posts `Pledge(batch, step, digest)`. Once that is final it may release its shuffle of that blob, and never of another. If another blob is accepted, the server is out of that step, and a stand-in takes it.

**Acceptance did not change at all.** An offer still enters the board only when its input is accepted. Offers and vouches that come too soon wait in the leaders' pools, as they always could, and a leader now sorts them by step.
So nothing is abandoned and nothing has a new timeout: where a chain stops, the old rules go on. The second verifier needed about fifteen lines.

What it costs: a liar can bait one honest server at each step. So a step takes one pledge, and a round needs 2T + 2 servers to have any. A liar who takes the pledge itself costs the overlap, and no more.
After a lost pledge the mix may need T + 2 working servers, where T + 1 did before. That matters only far beyond T faults.

[`models/Chain.tla`](../models/Chain.tla) holds in all 125,712 states of four honest servers and two liars, and with one liar of four every run ends. TLC finds the break for each of eight rules that is left out, and for 2T + 1 servers. It leaves out forks, where the journal of releases is the defence as before.

## The smaller waits

| change | why it is safe | its part of the timeline |
|---|---|---|
| Step 0 begins on the coin's shares as they are gossiped | any T + 1 give the same coin on a final seal | the first job began at 125 ms after the seal, and now at 29 |
| Servers connect to each other at the seal, four times each | | an output's download took 94 ms, and now 50 |
| Offers are checked before they are final | a vouch names the offer, which names its input | a check begins when the proof arrives |
| Shares are made ahead, and kept in memory | only an `AcceptedMix` of that very blob takes one out | they are offered at once on acceptance, in place of 190 ms later |
| Shares are combined before they are final | an output does not say which shares gave it | combining begins when the last has arrived |
| From 4,096 points on, stand-ins check a lone batch | | no check competes with a permutation; about 200 ms by estimate |

These were in one build, so each gain is read from the timelines, and not from runs with it alone.

## The figures

15,000 ballots from the library's client, nine servers of two threads 40 ms apart, the busiest cut off. An idle 32-core EPYC without IFMA, the dev profile, three runs of each build in turn, a new seed for each turn. The builds differ only in this change.

    parmix-lab workload vote --meeting --window-s 3 --closing-s 2 --faults cut-busiest --seed 801 --node-round-trip-ms 40 --server-cores 2,2,2,2,2,2,2,2,2
    # then set "clients" to "library" in round.json

| | before | with the chain |
|---|---|---|
| from the cutoff until verified, s | 3.09, 3.10, 3.20 | 2.32, 2.11, 2.35 |
| the nodes' CPU, s | 8.2, 8.4, 8.1 | 8.5, 8.8, 9.0 |

We have no quiet run with IFMA.

## What stands in the way

The last of those runs, in ms:

| | arithmetic | messages and blocks |
|---|---|---|
| the seal and the coin | | 140 |
| four permutations, and three hops between them | 655 | 225 |
| the last proof, its way, and its check | 315 | 70 |
| until the last share is with the combiner | 75 | 165 |
| combining, the output's way, and endorsing | 305 | 65 |
| the vouches' block, and the auditor | | 335 |
| | 1,350 | 1,000 |

So **arithmetic on two slow threads is now most of the wait,** and all of it is in series: every output must be able to come from the last ballot. With no delay at all this machine would need 1.35 s. What is left, the largest first:

1. **Each hop takes three trips,** for the news, the request and the blob. Sending a blob unasked would save 40 ms at each of six hops. It needs a bounded place for blobs that nobody has asked for.
2. The auditor needs 160 to 190 ms after the result, mostly in round trips.
3. The last author makes its share after its proof, and then combines. With another combiner, and a checker's share in place of its own, the 75 ms would go.
4. A pledge's block is hidden only while the board is quick. On a busy host we saw the first block take 480 ms, and the chain waited for it.

## Wrong guesses

- We first had stand-ins check every lone batch. In a tiny round that only adds downloads, and it moved the blobs that several fault tests take away.
- Those tests then found a real fault: for a step whose predecessors were not accepted, the scheduler did not know the committee, and called stand-ins as well.
- We meant to drop the coin for a lone batch, which changes the format. Working on the gossiped shares gains 96 of its 125 ms without that.
- An early vouch for the output would save nothing, since the check ends about when the offer is final. It would also end the round before a false output's author is named. So that vouch waits for its duty.
- We first began on the gossiped coin in every small round. Two simulated rounds of nine batches with three dead servers then went over their limits. We did not find why, so it may be chance in their seeds. It now runs only in chained rounds.
- The second verifier forgot early batches' pledges at the real coin (bug 1131). A reader found that. It is mended, and two forged records in the corpus show it.

The late batches of a large round are not chained. A model fitted to its logs gave that 0.2 s of 27.
