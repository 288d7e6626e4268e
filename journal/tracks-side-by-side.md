# Tracks side by side, and shuffles that travel early

2027-01-05. In force for the order of the tracks. [the-slowest-server](the-slowest-server.md) replaces the rest: a shuffle's output now travels before its proof.
This replaces "One after the other, or side by side" in [two-tracks](two-tracks.md).

## The problem

At 2.4 million ballots with nine batches, fast servers idled for 40% of the mix. A batch is shuffled and then travels, and a server has one batch at a
time. The aim was a verified result in 45 s in place of 65, with the answers no later.

| option | how | commit |
|---|---|---|
| more batches | A server shuffles one batch while another travels. It is the default for large rolls, to bound memory. | in force |
| side by side | The comments' first phase runs beside the answers, with a scheduler of its own, on threads of the lowest priority, with its downloads last and no timeouts. | `43480e2`, out in `2b1f198` |
| early output | A shuffle's output is journalled, stored and announced before its proof is begun, once its input is accepted. | `d27335a`, out in `f9d20b9` |

## On separate machines

600,000 ballots with comments apart, nine 8-core servers with IFMA, 40 ms apart, and an auditor. The cases took turns,
three times ([all runs](../bench/results/tracks-side-by-side.csv)). Seconds from the cutoff:

| | batches | answers | verified | CPU a ballot, ms | largest server, MiB |
|---|---|---|---|---|---|
| one after the other | 18 | 7.1, 7.6, 8.1 | 19.3, 20.8, 19.4 | 1.02, 1.01, 0.98 | 1,142 |
| side by side | 18 | 10.8, 9.5, 10.0 | 19.2, 17.5, 17.5 | 1.06, 1.03, 0.98 | 1,328 |
| side by side, early output | 18 | 9.1, 9.4, 10.0 | 16.7, 16.2, 17.5 | 1.03, 0.99, 0.98 | 1,326 |
| side by side, early output | 9 | 9.4, 10.3, 9.0 | 18.2, 18.7, 17.2 | 0.98, 0.95, 0.93 | 1,512 |

On four shared cores of one host, with 60,000 ballots, side by side moved the answers from 7.6 and 9.9 s to 13.5 and 14.0 s, and everything from 22.6 and
27.2 s to 26.0 and 27.7 s.

**Side by side delays the answers by a quarter to a half. With the early output it has everything verified 10 to 22% sooner,** in all three turns. The answers
are what the federation waits for, and they were to be no later, so we gave that gain up. We had taken the lowest priority to cost the answers nothing. But
their shuffles took 0.27 to 0.36 s on three servers' timelines, against 0.19 to 0.22 s alone. We did not find out why. Virtual cores that share a physical one would do that, and so
would the comments' transfers, hashing and syncs, which ran at the usual priority.

**More batches had already taken most of the idle time.** With 18, those servers had a job running for three quarters of the mix.

**The early output gains up to two and a half seconds of nineteen:** it won two turns and drew the third. But it was only run side by side, and the simulation's
batches are too small to set it off. It adds a second entry to the journal, and a second way out for a shuffle's bytes, in the rule that privacy rests on. It must
not ship before the crash points have been simulated with it.

**What to try next,** none of it measured. The early output with the tracks one after the other, which should help the answers too. Then the comments only
from the answers' last shuffle on, when one second of seven is left to disturb. Or pausing a comment's job between its chunks whenever a job of the answers runs, with
its downloads held back likewise, in place of trusting priorities.

## In simulation

`tracks_side_by_side`, an ignored test at `43480e2`, models 2.4 million ballots. Jobs take turns on a server's cores by strict priority, and a transfer costs
no CPU. Seconds to the answers and to the end, the middle of three seeds:

| batches | side by side | clean | three neighbours cut off | links that take no time |
|---|---|---|---|---|
| 9 | no | 30, 74 | 44, 101 | 21, 57 |
| 9 | yes | 30, 56 | 42, 75 | 21, 46 |
| 18 | no | 19, 48 | 41, 88 | 13, 41 |
| 18 | yes | 21, 43 | 40, 71 | 12, 39 |

The last column bounds what any early sending could gain. The model ranks more batches first, as the machines did, but it is too kind to side by side.
It also suggests that side by side helps most after failures, which we did not run on machines.

## What stays

The rules allow tracks side by side, and each track has its own progress in the state machine. Constituencies will need that, and no format has to change for it.

CPU is 1.02 ms a ballot, against an aim of 0.85. None of this touched it.

On small machines idle time has another cause. At 2.4 million on 2-core servers whose speeds differed by more than twice, the slowest had a job running for 95% of the
time and the quickest for 46%. The ring gives each server the same work. Only sharing it out by speed would help there, and that is not built.
