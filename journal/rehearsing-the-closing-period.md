# Rehearsing the closing period

2027-01-08. In force.

**The problem.** The lab and the checker knew one time, the cutoff, and owed a place only to ballots begun 250 ms before it: 500 ms with browsers, 5 s under a flood, and more on a crowded host.
[The closing period](../docs/spec-closing.md) has two times. The easy port would have made every old test pass by accident, since each ballot would suddenly have had ten seconds to spare.

## Which time is the end of the window?

| `window_s` runs to | an old workload then | |
|---|---|---|
| the cutoff | casts its closing surge inside the period, where nothing is owed. A window of 4 s has no close at all | refused |
| the close, and nothing else changes | has its "late" requests arrive in time, so no test of lateness is left | refused |
| the close, and requests past the window are sent a period later | owes every ballot of the window, and each late request is as late as before | chosen |

The last leaves the period itself empty, and so nothing would race the cutoff from the early side. A request may therefore say `"exact": true`. The tests of the period send a ballot every 10 ms right through it.

## The judges' rules

| before | now | why it is as strict |
|---|---|---|
| A ballot begun 250 ms before the cutoff is owed; 500 ms with browsers; 5 s under a flood | Every ballot due by the close is owed | No margin. It goes by `at_ms`, and not by when the host sent it |
| With `--crowded`, waits for a core widened the margin and a node's time to recover | They excuse no loss | Only a ballot that the host sent more than a second after the close is `held_up`, which still makes the run void |
| More than T faults at once, between a ballot and the tolerance, excused its loss | They do so only if they spoil its first half period and the last period, and outlast the allowance less two periods | Most outages now excuse nothing |
| Nothing first sent after the cutoff and its tolerance counts | The same, at the final cutoff | |
| The lab did not judge extensions or the time of the seal | With at most T faults the cutoff stays, and the seal comes within 2(T+2) s | New |
| Checker, P22: one receipt that took a second, in the last minute, was cause for every server to extend | Cause is more than T faulty nodes, a flood, or an honest node's own report of overload, in the period | A slow receipt is no cause |
| Checker, P21: an outage of 3 s in the last minute must extend | An outage of 3 s in the period must, also after an extension by hand. The rung must be the first that leaves a period, give or take a seal's time | An outage before the period needs no extension, and P6 holds its ballots |
| Checker, P21: an outage of 1 s up to the cutoff must extend, and so must "last trouble" of T + 1 servers, from 300 ms | It must extend if no more than T servers can have been well: the rest were dead or paused for a second, cut off for 3 s, busy in the first half, or overloaded | A blink at the cutoff no longer needs an extension, and P6 holds its ballots with no margin |
| Checker, P17: the seal comes within 1 s, or 15 s with faults, or a minute more if a majority could be waiting | The same, but the minute is only for operators who signed by hand, if they deny the board a quorum | An outage earns no minute |

One rule gives way: a ballot that comes as the servers agree on an extension waits for it, so the checker's bound on receipts leaves out those sent within 2 s after a cutoff that then moved by itself.

The checker has its own ladder, written from the specification. A wrong guess of ours would show as a disagreement with the node, and it did disagree with 0.3.0's node, whose extension of 18,000 ms it refused.

## The tests

| before | now |
|---|---|
| `cutoff::three_that_hold_the_drain_open_get_nothing_late_in` | `closing::three_that_backdate_their_blocks_get_nothing_late_in` |
| `cutoff::three_that_hand_each_node_other_ballots_…` | the same in `closing`. These now have an allowance, and must leave it unused |
| `cutoff::three_that_fail_just_before_the_cutoff_…` | `closing::three_that_fail_just_before_the_close_…` and `…_the_cutoff_…`, the latter with the default period |
| `faults::three_down_across_the_cutoff_…`, `faults::servers_back_with_empty_old_and_restored_disks_…` | each at both moments |
| `outage::a_ballot_accepted_while_the_board_stood_still_…`, which found the ballot in the pools on disk | `outage::a_ballot_cast_while_the_board_stood_still_…`. No pool outlasts a restart, so the member keeps trying. The outage ends exactly two periods before the allowance |
| `outage::after_a_blackout_the_servers_extend_by_themselves_…`, to the top | the same, to the one right rung |
| the two tests of `parmix extend` in an outage | unchanged |
| `judged::a_run_that_loses_a_few_ballots_while_some_thread_waits_…` | `judged::a_run_that_sends_a_few_ballots_too_late_…`, with the same stop |
| none | `closing`: every node down over the close, and over the cutoff; every node crawling over each; liars who withhold their word; three liars with the first three servers back; a hall whose busiest server is cut off |
| none | `overload::ports_that_…`: ports that turn callers away at the close move the cutoff, and in the second half they do not |
| `disks::a_failed_append_of_waiting_ballots_…` | none: there is no such file |
| none | `outage::after_an_extension_by_hand_…`, at both moments, for bug 192 |
| none | `judged::a_cutoff_that_moves_or_a_seal_that_waits_…`, which shows that the new rules can fail a run |
| the checker's scenarios with a fault near the cutoff | each has a twin, `NAME-at-cutoff`. Their crowds reach the very close, fill the period, and stand at every rung |
| `bug_27_overload_costs_no_timely_ballot`, with 2 s of allowance, expected to fail | the same load with 600 s of allowance. It owes every ballot, and not only those cast 5 s early. No design can count more ballots than the ports can take in the time allowed |

Most rehearsals have a period of 4 s, the least that `round.toml` takes, to keep the suite short. That is also the harder case.

## What the first runs showed

All were on four cores of a crowded host, so they say nothing of speed.

- In a meeting of 400 with the busiest server cut off, 0.3.0 lost 20 ballots and this version none, on the same files. Both runs were void, since Cast was pressed up to 134 ms late.
- With the ports' one core taken by other work from the window into the period, the cutoff moved by two periods and all 600 browsers were counted.
- **A failure.** With 4,000 browsers in 4 s, the browsers' own processes ran out of cores and files, at 137 connections a member. The servers used 0.9 s of CPU each, saw no overload, and sealed without
  3,480 ballots. The run was void. From the close on a browser calls every server in each half period, so the timed cases of bug 27 need more cores for the browsers than before. Neither has been played at full size.
- The checker's `extended` fails: while four operators hold the seal back, every node says that it is ready and waits for nothing. The check was left as it is.

## Benchmarks

A window of a few minutes leaves the servers no idle time, so it could not show what an early seal gains. `--idle-s` gives a quiet stretch and then the last 5.7% of the ballots, and 0.3.0 plays the same files.
Distance between nodes is one delaying proxy for each port, and not for each link: 33 in place of 231 for eleven nodes. It needs no root, but its copying takes the rehearsal's CPU, so it suits a meeting better than a large mix.
