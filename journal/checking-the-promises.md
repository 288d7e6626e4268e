# Checking the promises independently

2027-01-04. In force.

A rehearsal judges its own history, but its authors also wrote the system, and share its blind spots. So `checker/` was written
from the brief and the documents, without reading the Rust. [promises.md](../docs/promises.md) lists what it checks.

## What to trust

Reading only the `.jsonl` files would have needed no packages, but the rehearsal writes those. The checker reads `board.log`,
the receipts and the plaintext blobs too, which takes BLAKE3 and Ed25519 and no group arithmetic. Proofs are left to the
verifiers. Written from the specification, it read its first record and 97,588 receipts without a correction.

That took 31 s of CPU. With tree hashes cached and the cycle collector off it took 20 s; each is one run on a busy host.

Whether a fault really struck is also the rehearsal's word. Certificates give a second source: a node that was killed, paused or
cut off from before a ballot was first sent until its receipt cannot be among that receipt's signers.

## Liveness needs a number

"Results may be delayed" cannot fail. The first history that we judged came from an overloaded host, with no faults at all:
86,354 requests had no answer, and the rehearsal's list of broken promises was empty. The checker therefore works out from
the faults when an answer was owed, with a patience taken from the client's own rule: 2 s for each of T bad servers, and 4 s more.
It fails that history.

## The tests doctor real histories

A stored history would go stale with each change of format. The tests rehearse three small rounds, require that they pass,
and then falsify them in memory. One test requires that every check has a falsification which it catches.

## What it found

- **A server with an old or empty disk redid accepted shuffles.** It acted on each block as it caught up, so a shuffle accepted
  seconds before looked due. The digest was the same, so `shuffles.jsonl` showed nothing.
  The nodes' events showed it, in the very first rehearsal
  with crashes. Wiping servers three at a time during the mix redid six.
- **Lost shuffles come back slowly.** With all nine servers wiped within 4 s of the mix, lost shuffles were recomputed a few
  at a time, 30 s apart, and a round of 302 ballots was still waiting after 300 s.
- **A board that never seals has no inputs listed,** so promise 1 is unchecked just when the quorum is lost.
- **T+1 liars get a wrong result served,** not a wait or an abort. That follows from accepting on T+1 vouches.

## Wrong guesses

We expected trouble from wiping four nodes of five while the fifth was cut off, from clocks that leap past the cutoff and come
back, from servers that can speak and not hear, and from 400 ballots of one member at one instant. None broke a promise.

## Again, once nodes publish without the plaintexts

The checker read `result.json` from the record, which is fetched through one node. That was enough while every node counted the
plaintexts. Now each adds up the batches' tallies, so a node could serve a wrong result beside a right record, and could have a
result and nothing to show for it. Nothing here would have noticed either. So an onlooker asks every node for its result, and
each accepted tally is compared, byte for byte, with one made from the outputs.

A rehearsal applies no fault once there is a result, and soon stops its nodes. For the moment just after, the checker starts the
nodes itself with `--prepare` and `--attach`, wipes some when the first has a result, and asks all for the result, the comments
and the record. With all nine servers wiped, the comments took 75 s, which fits two waits of 30 s before lost work is done again.

Two mistakes were the onlooker's own. It expected `comments.csv` to be exact but for apostrophes, as the organiser's guide said;
the export also blanks control characters, and now the guide says so. And it once waited at the addresses of a round that the
rehearsal had [thrown away](rehearsal-opening-time.md), and so checked nothing, in silence. It now follows the manifest, and the
verdict says when no result was seen.

**Three of seven large runs broke promise 4**, on a host with a load of 85 to 330. In the first, the nodes had 5 cores in the
window and admitted 2,000 ballots a second of the 3,400 offered. After the seal, the backlog got its refusals at about 1,200 a
second beside the mix, so 26,580 clients gave up unanswered. That is the cost of
[checking each late ballot in full](bad-disks-and-floods.md#overload), and it is not mended. Starvation is the likely cause, but
these runs cannot show that it is the only one.

**An equivocator went unnamed.** It also forged gossip, for which the others stopped hearing it, so its 20 pairs of shuffles
arrived in two bursts, up to 38 s after they were made. By then each slot was taken, no honest node saw both of a pair, and none
reached the board. The specification promises blame only for a second offer on the board, so the check asks for more. We left it
as strict as it was, and count the run as failed.

On the final code, with new seeds and the host to themselves, `crashes` and `liars` held: no client went unanswered, and all three
liars were named. That fits starvation as the cause, at 3,400 ballots a second. It does not show that overload is safe. Two
full-size benchmarks at three times that rate each left over a million requests unanswered, and the rehearsal's own judge passed both, as it passed
our three: it sets no limit on unanswered clients.

## After intake and the schedule changed

The check was repeated once [overload](overload.md) and [full links](full-links.md) had been worked on: seven scenarios at 200,000
submissions with new seeds, and one old seed that had failed, and [every promise held](#the-last-check-of-version-1). No check or limit was changed. The changes brought new
promises, about batched checks, queues and full links, but no workload can provoke those, so the list names the tests that do.

One change could have blinded the checker. A rehearsal now keeps at most 32,768 clients under way, and the checker counts its patience from
`sent_ms`. Had that been the end of the wait, a starved member would have looked like a late one. So a round of five nodes was sent
35,950 ballots in two seconds, while every node was stopped from outside for 68 s. No `sent_ms` was over 265 ms late, and the checker failed
promise 4 for all 35,950. The rehearsal exited with 4, which no test covers. Of those unanswered ballots 2,373 were counted
once the nodes woke, as `unknown` allows.

The exit code is the milder judge. In `crashes` more than T nodes fail, though in turn, so the summary has `answers_owed` false, and
the rehearsal would have passed however many went unanswered.

## Version 2: the changed fault tests, checked independently

Every change since 1c2db67 to the simulations, the rehearsals, the core's and the board's tests and the judge was read by someone who had
written none of it. **No limit, timing, workload or seed was loosened.**

| what changed | finding |
|---|---|
| One judge replaces two | Every old rule is kept. The reasons for refusals are judged more strictly. |
| The simulator drives the real downloads and admission | It is closer to the product, with the same bounds. Each seed now draws another schedule. |
| A false share that was never named: four pause times, not one | As strict. All four must recover, and in one the lie must be told and go unnamed. |
| The one honest holder: liars 0 to 2, not 1 to 3 | As strict. The old liars no longer reach the loss that it tests. |
| Three slow clocks: runs at 24 s behind are added | As strict. Those at 60 s now admit nothing, so the new ones carry the test. |
| The board's liar lies in its transport | As strict. The run still fails if no equivocation was seen. |
| `Status.caught_up`, the client's `retry`, the two confirmations | The same conditions under new names. |
| Leader reputation allows 10 wasted views, not 11; all unedited gossip must reach a block | Stricter. |
| The witness rule's (3, 4, 1), extensions offered by every server, a fourth linking strategy | Stricter, or as strict under a stricter rule. |

Some reach was lost. Honest servers no longer vouch for offers made out of turn, so [two mutations](the-lab.md#mutations-go-stale) that the
simulation caught now rest on one direct test each. And the board's socket tests run behind the liar's transport, so they never send
compact blocks. Two simulated tests and the rehearsals do, but no test of the board combines compact blocks with liars.

**Promise 7 can fail,** as the judge's own test shows. The mutations were read and not run again. The simulation has no excuse for load. It owes
nothing once gossip is lossy, which is in two random seeds of three, or when too many nodes had any fault before the cutoff, however early.
So `cases/drain.rs` carries the promise, and checks that each run with three faults owed something.

A rehearsal excused too much. Full queues at the cutoff excused every ballot of the round. Lag up to 2 s after the cutoff, when the mix has
every core, widened the 250 ms. And an excused run said "Every promise held". All three are mended. It still excuses more than
the promise does: 25 ms of lag begins to widen the margin, and about 5,000 waiting requests, half a second's worth at 10,000 a second, count as
full queues whether or not any server said "busy". With half a second of lag the margin is 5 s, which covers a real breach that the
checker found, with a censor under overload (`crashes-and-liars --apart --seed 8141`). **So exit code 0 is no evidence for promise 7 under load.** The evidence is
`earliest_left_out_ms` under 250, or the checker's `ballots_started_in_time_are_counted`, which excuse no load.

## Version 2: what the checker found

The checker gained promises 7 and 8, extensions, strict secrecy, the independence of the tracks, the follower's verdict and the status, each
with a doctored record. For the status it asks every node twice a second. For extensions it runs the nodes and `parmix extend` itself.

Promise 7 assumes a bound on delay, and a shared host keeps none. Excusing load would have hidden the first finding below: `parmix-lab
rehearse` passed that run. So `checker/play` excuses nothing and prints the load, and only `make test-promises` leaves out the timed rules.

| finding | seen in | afterwards |
|---|---|---|
| Clients whose first server was a censor reached no other for 3 to 4 s, and 9,728 ballots were lost. | `crashes-and-liars --apart`, seed 8141, at `24ca22e`; 9,649 again at `92010fa` | `f425b65` shortens that wait. The same seed then lost 575, all from the last 346 ms. **Still failing.** |
| Three censors cost 129 ballots at only 1,000 a second. | `censors`, seed 8151, at `e548db9`, beside three other rounds | It passed once after `f425b65`, but alone, so that does not show the cause. |
| The fourfold requests of the last 0.67 s overloaded a round that had kept up until then. | `crashes`, seed 8142, at `e548db9` | Not mended. |
| A false share from outside the committees was never checked, so its author went unnamed. | `small-apart`, at `84900bb` | `ef850f9` |
| One silent or equivocating leader cost the opening rush 1 s, and three slow leaders did so again and again at low rates. | `any-three-at-cutoff`, seeds 8111 and 8125; `slow-leaders`, seed 8102 | Idle views are timed, and the opening is urgent. Those seeds were not repeated; seed 8151 held. |

Starved runs failed too, without a wrong answer. With five rounds at once at a load of 240, three broke promise 7, for 1 to 136 ballots.
At a load of 300, 200,000 submissions got two cores, and half had no answer (`crashes-and-liars`, seed 8104).

Two mistakes were the checker's own. It asked a killed node to say for whom the round was waiting, and it chose ports that other rehearsals use.

### On an idle host

We had blamed load for the lost ballots. On an idle host both seeds lost more, and in `crashes` the clients
were on time. The certificates and the statuses showed a better suspect. Node 0, restored at 35 s, is in no receipt from then until the cutoff: it was at
height 685 of 756 at 40 s, and at 942 of 1,109 at the cutoff. In the other run node 3, emptied at 5 s, was at 940 of 1,162 at 58 s.
The checker allows a node 5 s to recover, and has no rule that names one which takes longer. On the busy host, `hoarders` had once
taken 2.5 s for a receipt; that seed now took 0.64 s.

That was at `516de13`, where four of 25 rounds failed. Seed 8141 lost 2,182 ballots and took 8.2 s for a receipt; 8142 lost 4,405, with a p99 of 1.3 s;
`extended` 9263 lost a consent, so the cutoff did not move; and `liars` 9264 left an equivocator unnamed. The first three [passed](#the-check-of-2a32713)
after `7e644be`, `98bf804` and `d478944`. Those were checked together, so the runs do not show how much each fix did.

The checker's own changes, `8addc7e` and `516de13`, were read by someone who wrote neither. All 40 old rules remain, one of them renamed, and none
excuses more in an old scenario. An extended cutoff and strict secrecy excuse more, but only new scenarios use them. The wipe after a result now waits
for `/v1/result`, since `/v1/summary` answers early when comments are apart. Counting a signature in the deadline's own millisecond makes that rule stricter.

### The check of 2a32713

These 23 rounds were played once each on an idle host, and all passed. `liars` with seed 9264 was not fixed then, and was not played.

| `checker/play` | seed | result |
|---|---|---|
| `crashes`: 200,000 submissions, 15 faults | 8142 | All held, and no ballot missed the cutoff. Receipts: p99 374 ms, slowest 616 ms. |
| `crashes`, with a new seed | 9377 | All held. 11 ballots missed the cutoff, all begun in its last 10 ms. Receipts: p99 403 ms, slowest 1.03 s. |
| `crashes-and-liars --apart`: 200,000 submissions | 8141 | All held, no ballot missed the cutoff, and both liars were named. The seal took 6.0 s. Receipts: p99 388 ms, slowest 2.65 s. |
| `deadlines`: 20 rounds, four at a time, up to 1,000 ballots a second at the cutoff | 9263 | All held, also in `extended`. |

The receipt of 2.65 s broke no rule: the bound of 2 s covers only ballots begun before the cutoff and served while at most T nodes were faulty.
A run that passes leaves no record, so we do not know which exception applied. A seed fixes the faults and the ballots but not the timing,
so one pass does not prove that a race is gone. The fix to the client, `7e644be`, also changed the rehearsal's `start.rs`, which this check did not read.

## Many rounds, and changes to the roll

Since then the builders had changed `checker/` twice, in `12da2ed` and `f929a40`. Those changes were read independently. They skip changes to the roll
when reading the board, follow two files that moved, and start nodes with `--stop-on-failure`, which keeps a failed round a crash. No rule changed.

**A rehearsal cannot reach the new promises.** Its roll allows no changes, and it writes proposals straight into the nodes' folders. So
`checker/play federation` uses no part of the lab. It runs the guides' commands, from `init` to `retire`, and records each one's times, exit code and answer.
It then replays the board's ballots and changes by the specification, with their signatures. Each ballot has a comment of its own, so a refused one
can be looked for in the output although the command never shows its bytes. The price is scale: a process for each command allows some 4,000 in a
minute. Our first version set no bound on them, and used up the host's threads.

**It found a false refusal,** once in 48 late members (seed 70733, at `373065f`). The first issuer had its receipt for adding a member. The second, asking in the same
millisecond, was told with exit code 3 that the first had not added them. It had believed T + 1 servers that were a block behind.
The command now answers "try again", and that seed [passed](verdicts-of-version-3.md#earlier-checks) with the same rule.

**One rule was too strict.** It demanded blame for any two shuffles in one slot. No record can name an offer that is first seen after its last block, and
[the documents](late-lies.md#what-cannot-be-named) now say so. The rule excuses a liar's offer only if no honest node saw it until one had seen the ending. It takes that from
the nodes' events, and not from the rehearsal's mark. An honest server's offers count whenever they are seen. The change, `d5c2937`, was checked independently.
We did not excuse the other cases in that list: a false offer that is on the board and is served must still be named.

**One was too mild.** It excused a round that waited for good after four of eleven nodes were restored in the window. Such a round now owes a result.

**Winners** are checked against a property of every single transferable vote: options that more than k quotas of ballots rank above all others get k seats. A second
count by Meek's method would decide more elections, but `vectors/stv.json` pins that already.

**Before the last fixes,** at `373065f` and on a host with other work, `liars` with seed 9264 named all three liars and kept every rule of safety. At a load of 107 to 272 it
broke the rules on delay: 1,184 ballots begun in time were left out, and the slowest 1% of receipts took 4.3 s. `two-rounds` with seed 70734 held in full, at a load of 77 to 100.

**The power cut at the cutoff** took all eleven nodes within 0.6 s of it. Three servers later logged that the seal had left out ballots that they had accepted, between
one and five each. Promise 7 allows that, since no quorum could talk. Every member who began before the cutoff had an input all the same.

## Version 1's runs

All but the last table are from one 32-core host, shared with other work.

### The last check of version 1

At 200,000 submissions, on the release build of `d0b8a4c`, one run at a time on 28 cores. Each seed ran once. A compiler ran beside
the first few. The load is the host's least and greatest one-minute average, and includes the run's own threads.

| `checker/play` | seed | load | promises | result after | receipts, p99 | missed the cutoff |
|---|---|---|---|---|---|---|
| `crashes`: 15 faults | 483127 | 15 to 71 | all held | 27 s | 4.2 s | 10,098, from the last 2.4 s |
| `liars` | 769540 | 33 to 80 | all held; all three named | 28 s | 4.0 s | 11,780, from the last 3.4 s |
| `false-tallies` | 315862 | 39 to 93 | all held; both miscounters named | 23 s | 0.59 s | 245, from the last 32 ms |
| `neighbours-lost`, with `PARMIX_SIMD=avx2` | 927415 | 31 to 108 | all held | 26 s | 74 ms | 202, from the last 26 ms |
| `neighbours-wiped` | 652093 | 29 to 106 | all held | 18 s | 66 ms | 209, from the last 30 ms |
| `wiped-after-the-result` | 148736 | 15 to 92 | all held | 14 s | 66 ms | 157, from the last 20 ms |
| `outputs-lost`: all nine servers wiped at the result | 590274 | 12 to 119 | all held | 14 s | 65 ms | 163, from the last 22 ms |
| `liars`, with a seed that [failed earlier](#earlier) under far more load | 558213 | 39 to 93 | all held; all three named | 27 s | 5.5 s | 16,686, from the last 5.7 s |

No client went unanswered. All eleven nodes had served the comments and the record 24 s after the result with three wiped, and
102 s after it with nine.

### Earlier

At 200,000 submissions, with release builds. Promises 1, 2, 3, 5 and 6 held in every run.

| commit | run and seed | result |
|---|---|---|
| `873a759` | `crashes` and `liars`, 20270104 | All held. |
| `6273f7c`, without IFMA | `crashes` 90417, `liars` 61283 | All held. |
| `e443097`, at a load of 85 to 330 | `crashes` 731904 | **Promise 4 broken.** The nodes got 5 cores in the window. 16,523 requests of members who were owed an input went without, and 26,580 had no answer in 60 s. |
| the same | `liars` 558213 | **Promise 4 broken**, for 21,644 and 88,318 requests. **L broken:** a server signed two shuffles in each of 20 slots and was not named. No honest node saw both of a pair. |
| the same | `false-tallies` 862351 | **Promise 4 broken:** 33,898 had no answer, and the clients themselves sent up to 15 s late. |
| the same | `neighbours-wiped` 190468, `neighbours-lost` 645082 with AVX2, `wiped-after-the-result` 407719, `outputs-lost` 333907 | All held. In the first, the nodes' own results were not collected. |
| `6845616`, once the other work had stopped | `crashes` 274659, `liars` 918306; `false-tallies` 506142 at only 5,000 | All held. |

Smaller, with development builds of earlier code:

| run | result |
|---|---|
| `checker/play crashes liars` at 5,000 and at 20,000 submissions | all held |
| `checker/play anything`, seeds 1 to 84 | All held but 18 and 52, where a server that was catching up redid shuffles. Both hold since that was mended. |
| each other scenario, once or more | All held but four with the same fault, which now hold, and those below. |
| `wiped-in-turn` | In one run all nine servers lost their data within 4 s of the mix, far beyond T. Nothing wrong was published, but the round was still recomputing lost shuffles after 300 s. [That wait is now shorter](level-triggered-server.md#where-deciding-afresh-went-wrong). |
| `left-waiting`, `quorum-restored` | The round waits, as it should. But a rehearsal lists no inputs for a board that never sealed, so the checker cannot find the receipted ballots, and fails promise 1. |
| `too-many-liars` | Fails promise 2, [as documented](../docs/security.md#how-many-may-fail): T+1 liars get a wrong result published, and only verification refutes it. |

On eleven 2-core machines, at 200,000 submissions, with real power cuts that drop unsynced writes. During intake, each run had a
machine replaced by an empty one with a backup of its secrets, a power cut on three nodes, three nodes cut off both ways, three
cut off one way, and a split that left no quorum.

| run | commit | result |
|---|---|---|
| Also a power cut everywhere during intake | `e14d684` | The rehearsal's own checks held, and all 200,000 were counted. |
| Also a power cut everywhere 5 s into the mix | `873a759` | All held, by the checker. The split fell on the closing surge, and 26,478 ballots missed the cutoff. |
