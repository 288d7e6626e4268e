# Hearing the judge

2027-01-06. In force, but waits for a core [no longer excuse a lost ballot](rehearsing-the-closing-period.md).

**The problem.** A rehearsal could print "PROMISE 7 WAS NOT KEPT" and exit with 0. A long queue or a backlog excused a lost ballot, and so did ten times the clients' own lag.
No test read `left_out_in_time`, and tests took a void run for a pass.

**The decision.** Overload excuses nothing, so such a rehearsal exits with 3. A test in `rehearsals/` needs exit code 0 and `left_out_in_time` of 0, whatever its faults.
The checker and the Python verifier's test need exit code 0 too, but do not read that count. The checker works out the losses itself, and excuses those with more than T faults at once, as promise 7 does.
The tests in `rehearsals/judged.rs` stop nodes or browsers behind the judge's back, and show that such a run fails.

Tests share their cores, and promise 7 assumes short delays. So they pass [`--crowded`](../docs/rehearsal.md#what-is-checked), with which the judge does not count the time in which the kernel left a thread without a core
for 50 ms or more. A ballot that is lost behind such a wait is `held_up`. It breaks no promise, but the run is void and its test fails.
`make check-promises` and the benchmarks count all time. No test's workload changed.

**A hole.** At first a run could have as many ballots held up as it had receipts. But one thread's wait, in any node, counts for every ballot. A reviewer stopped all nine servers over the cutoff while one witness spun
40 threads: 165 timely ballots were lost, and the run exited with 0. Now none may be held up. The cost is that a host which really starves a test fails it.
That did not happen in one pass of all 147 rehearsal tests, about half of which the lab judges, and 13 rounds of the checker, with four or more at a time on six crowded cores.

**A wrong guess.** At first every wait counted, in every thread. With five rehearsals and three busy loops on six cores, some thread was then waiting nearly all the time, and almost no ballot was
owed, although none was lost. That was looser than the rule before. With only the long waits, of threads that a ballot passes, the margin was 250 ms in most runs on such cores.
It was 810 ms in a run in which the old rule gave up to 1,270.

**What it cannot see.** A wait for the disk, or for one virtual core. Either can fail a test on a bad host. And nodes that overload the host themselves also wait for cores, so `--crowded` says nothing about capacity.

**Found on crowded cores.** [Bug 160](bugs/bug-160-a-shuffle-redone-after-catching-up.md), and two unsteady tests.

- `a_bad_deal_is_named`: the first block came after the deadline for dealing, with six deals, so the bad one never reached the board. A rehearsal now starts again with more time if that happens, before any ballot is sent.
- The checker's doctored embargo: when the real mix had outlasted the embargo too, the doctored record gave no new complaint. The complaint now names the phases that were seen.
