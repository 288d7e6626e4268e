# A review of speeds, small batches and wide proofs

2027-01-08. In force.

We tried to break [work-follows-speed](work-follows-speed.md), [many-small-batches](many-small-batches.md) and the two blocks of
[tuning-the-arithmetic](tuning-the-arithmetic.md). No ballot was lost and no answer was wrong. We then tried to make 400 constituencies faster, and **failed.**

## What held

| rehearsal, one run each | faults |
|---|---|
| 600 comments of 1,000 bytes, in two batches | three liars; every kind of crash and disk |
| 1,500 ballots in 40 constituencies | the same two; three servers down over the close, and then an empty and a restored disk |

- Liars who state 0 or the highest speed, and then tag, withhold or give false shares, change no result. That ran in the simulation only, since `parmix-liar` has no lie about speed.
- A release always maps to the same one of the journal's 32 locks, so two jobs cannot both find its entry empty.
- Two blocks are Bayer and Groth's argument with `m = 2`, which batches under 192 rows always had. We multiplied the diagonals out by hand. No test had forged a wide proof. Now both verifiers have one, and refuse it.

We found these by reading, and left them:

- Three liars who boast can get three of a lone batch's four seats. Its fourth shuffle is honest, which is all that is promised.
- Three silent liars and one dead server make nodes ignore all speeds.
- The prover leaves `−ρ·Y` in the diagonal that it does not send, and does not wipe that. ([Since mended](what-keeps-the-targets-out-of-reach.md).)

## Where 400 constituencies spend their time

12,000 ballots, eleven nodes on four crowded cores, a development build, and files in memory. **So syncs were not measured.**

| threads | share of all CPU |
|---|---|
| the nodes' runtime: planning, the board, gossip, transfers | 69% |
| shuffles, checks and decryption | 12% |
| the port for readers | 8% |
| the lab's own threads | 7% |

Planning was 16 to 21% of one server's CPU. The lab asks every node for its status nine times a second, and each status lists every batch, so the measurement is part of the load.

## What we changed

**Each figure is one run, and all changes were in one build.** A row's gain is read from its functions in the profile.

| change | seconds of CPU, before and after |
|---|---|
| An endorsement and a claim are checked once. They were checked again for each block that they waited or were pending. | 33 and 20, for curve arithmetic in the runtime |
| The scheduler looks only at unsettled offers, skips finished tracks, and health is examined once for each heartbeat | 53 and 51, for maps, protocol and core |
| Small shuffles keep no draft. Four of them used to push out a large batch's, which was then made again. | not measured, since this round has no large batch |
| Up to 64 small tallies are fetched at once, in place of 6 | not measured, since this round has no round trip |
| in all | 237 and 230. The wait was 66 and 64 s, which is noise: another run of the old build took 99. |

Beside a busy test suite on the same cores, the new build used 513 s. So most of this CPU goes with time, and not with work.

We had expected cheaper scans to save a fifth. Our guess at why they did not: a loop that pauses four times as long as its pass takes a fifth of a core however cheap the pass is, and it runs
at a higher priority than the arithmetic. The next things to try are a least pause that grows with the tracks, and a lab that polls a small status.
