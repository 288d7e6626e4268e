# CI as one graph of jobs

2027-01-10. In force. It replaces the schedule of [tests-in-ten-minutes](tests-in-ten-minutes.md).

**The problem.** CI took 41 minutes on 32 cores, against an aim of 20, and no log said where. Reading showed four barriers, 34 browser files one at a time, and 450 cases last of all.
Each case kept a whole core, and 43 that nobody had listed kept four. The first failure also hid every later stage.

## What we measured

We had four cores, of a host with a load of 40 to 200. So these are samples, and their seconds are on the long side.

| | sample | each, on average | CPU for all, scaled up |
|---|---|---|---|
| cases | 72 of 450 | 5.6 s of CPU: 3.5 s, and 0.08 for each second that it lasts | about 40 min |
| cluster tests | 34 of 327 | 18 s, and 14 s of CPU. Rounds of eleven nodes use 1.2 cores | about 75 min |
| browser files | 8 of 35 | 50 s, and 43 s of CPU | about 25 min |
| the build of all tests | whole | | 54 min |

The hand-kept lengths of 30 cases added up to 1,250 s, and they took 822. **The timed tests need under a third of the machine. They were long because they reserved all of it, in turn.**

## The design

`scripts/runner` has one queue for every job, with two kinds.

- A **timed** job reserves 1.5 times its mean CPU, and no less than a floor for its kind: 0.4 cores for a case, 1.5 for a cluster, 2 for a round of eleven nodes or a browser. Their sum stays within the cores.
- A job that **only computes** runs under `SCHED_IDLE`, in whatever the timed ones leave. With `nice` alone Linux counts such a core as busy, and wakes a node's thread beside another node's.
- Linux shares the cores among sessions before it looks at priorities. So each job has a session of its own, and that of a computing job has the lowest weight.
- A timed job sees 16 cores at most, and none starts while 60% of the process ids are in use.
- Below 8 cores both kinds share one budget, so a small machine runs one or two jobs at a time, as before.
- The next job is that whose stage has the most left to do. A job that does not fit holds up the smaller ones.

## What each change gains

These are **calculated**: the real queue was played on the measured and estimated costs, with one change undone at a time. The timed jobs end 15.1 minutes after the build, which takes about three.

| change | the timed jobs without it | gain |
|---|---|---|
| four browser files at a time | 33.8 min | 18.7 min |
| 1.5 to 2 cores for a cluster, where it was 4 | 22.6 | 7.5 |
| fractions of a core for the cases | 21.3 | 6.2 |
| the cases beside the other suites, and not after them | 16.7 | 1.6 |
| the longest first, and not by name | 15.6 | 0.5 |

The play leaves out the computing jobs. They gain by having no barrier: the release, clippy, the models and the seeds now take cores that were idle. The corpus runs once, which saves an eighth of 30 CPU-minutes.
Building without incremental caches cuts the debug folder from 8.7 GB to 2.3, both without debug information.

Eight stages are skipped while a committed hash of their inputs is unchanged. The hash covers `Cargo.toml`, so a new version runs them all. The release build and its package depend on nearly every file, and are never skipped.

## The first whole run

It shared the host with eight developers' builds, at a load of up to 380, and skipped nothing. **It had not ended after 24 minutes, so it does not show the aim met.**
The timed jobs began at 6:28 and had ended by 21:17, which is within a quarter of a minute of the calculation. We traced none of its failures to crowding. `tests/costs.txt` has its figures.

| stage | CPU-minutes | | stage | CPU-minutes |
|---|---|---|---|---|
| clusters | 103 | | seeds, seven of eight | 26 |
| the build | 97 | | browsers and console | 26 |
| cases | 58 | | clippy | 21 |
| the release | 51 | | 0.3.0 and 0.5.0 | 20 |
| simulations | 49 | | taint, and the page's verifier | 21 |

With the rest that is about 620, or 19.4 minutes of 32 cores. **So CPU is now the limit, and no schedule can gain much more.** We changed these afterwards, and have not run them together:

| what it showed | change | expected gain |
|---|---|---|
| Debug information: the build took 97 CPU-minutes, and 54 without it | CI builds the tests without | 43 CPU-minutes |
| Computing jobs took 30 to 60% of the cores during the build, since their one session weighed as much as the build's | Their sessions yield too, and so do the builds of old releases | up to 3 minutes of the build |
| The cores were a third idle at the build's end, while the computing budget was full of builds on one core | That budget is 1.5 times the cores | not measured |
| Clippy optimised macros and C libraries | It no longer does | not measured |
| The simulations are deterministic | They are skipped by a hash too | 49 CPU-minutes when it holds |
| Up to 22,000 of the 32,768 process ids were in use. Eleven nodes that see 32 cores start 2,200 threads | The two limits above | safety |
| Twice the measured CPU would play out to 17.1 minutes, though the run had been sound on the floors | 1.5 times | 2 minutes |

We expect about 20 minutes with nothing skipped, and 18 to 19 with the hashes renewed.

## The second whole run

It took **26:28, with 580 CPU-minutes** and nothing skipped, beside some other work. The timed jobs ended at 19:00, and the audit page's corpus ran alone for the last three minutes.

**Our guess about debug information was wrong.** Without it the build still took 91 CPU-minutes and 5:49, where we had expected 54. Every test waits for that build, so it is the next thing to shorten.
The hashes of `models`, `taint`, `backends`, `z3` and `corpus` are from this run.

Two things are still owed: a hung job of `seeds` has no time limit of its own, and `tests/costs.txt` has not been recorded on an idle machine.

## What we did not do

- **One pool of nextest for the clusters.** It knows neither fractions nor lengths, and cannot share its budget with the cases. It still lists the tests, and runs those that only compute.
- **`make --jobs`.** A job has one token, whatever it needs.
- **Scratch folders in memory.** They would hide the disk, which several tests are about. The build is flushed before the first timed job instead.
- **Trying a failed test again.** That hides faults.
- **Admitting jobs by the measured load.** No two runs would have the same crowding.

## What went wrong

- **A browser in a network with only loopback is offline.** Three of eight files waited 180 s for words that the page shows only when it is online. Each namespace now has a link that leads nowhere, and all three pass.
- We guessed that the cases would be the largest share of the reservations. The clusters are: 12,000 core-seconds against 8,000.
- Our first floors, of 2.5 cores for demanding cases and rounds and 8 for a remix, played out to 18 minutes, with under a third of that in use.

## The demo

`make demo` built the whole workspace as a release, for 70 CPU-minutes. Votes of over 2,000 still get the release.

| profile | the build's CPU | the nodes' CPU after the cutoff |
|---|---|---|
| only the arithmetic optimised | 10.3 min | 130 s |
| also the board, core, protocol and runtime, at level 1 (chosen) | 13.6 min, on a later and larger tree | 80 s |
| also the server | 15.6 min | 90 s |
| the tests' profile | not measured alone | 40 s |

Each is one run on a crowded host. The chosen one takes 16 CPU-minutes with its run. No function stood out in a profile of the first: the cost is spread over unoptimised generics.

## Tests that changed

No assertion changed.

| before | now |
|---|---|
| `scripts/test-recap.sh`, on the end of CI's log | `test_the_end_of_the_log_names_a_failure_of_each_kind`, with the same lines. The case's line is now the `BROKEN:` that it prints. A panic is added |
| The audit page on every eighth record, and then on all | CI runs all, once. `make test` alone still takes the eighth |
| The eight tests that need a lost blob ran with no other Rust test | Each reserves five cores. They had passed 36 times in 36 at a load of 30 to 230, and passed in the whole run |
| Unlisted cases saw every core | They see four, or 16 if they play a rehearsal or race a deadline. Those that measure memory see all. Clusters and browsers see 16 |
| Browser files used the host's network | Each has its own, where namespaces can be made |
