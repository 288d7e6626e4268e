# Limits that were loosened, failures with no cause, and false statements

2027-01-06. Not in force. It is true of 0.3.0. Version 4 deleted the drain and the guard against forged time, with the tests that rows 4, 5 and 10 cite. [Later](making-the-documents-agree.md).

A reading of the history found 21 limits that had been loosened, 8 failures that nobody had explained, and 13 false statements. A reader who changed none of this checked the rows.

## The limits

| | what was loosened | what is in force |
|---|---|---|
| 1 | Browsers beside a faulty node: 1 s for 99% of receipts became 1.5 s | Expected failure, [bug 161](bugs/bug-161-browsers-beside-silent-servers.md): `timed/bug_161_browsers_have_receipts_within_a_second.py`. The checker reports every miss of 1 s, and still fails a miss of 1.5 s. Pages that ask other servers sooner met 1 s in small runs, but that is not in the page, since it was not measured at the peak or under overload |
| 2 | A backlog at the cutoff excused a lost ballot | Restored. The rehearsal exits with 3. With `--crowded` it exits with 5 if a thread was waiting for a core, and either fails a test ([hearing-the-judge](hearing-the-judge.md); `rehearsals/judged.rs`). Overload that loses ballots is bug 27 |
| 3 | A flood from a thousand addresses costs no ballot | Kept for addresses that no member has. For addresses that members share it is an expected failure, bug 55, which has no full fix: `bug_55_a_flood_from_shared_addresses_costs_no_ballot.py`. The threat model now names the rate: 5,000 hellos a second to each server cost no ballot, and 13,000 cost some. Those are earlier runs, and nothing between was measured |
| 4 | The network may forge anything, the time included | Restored for time that is forged while a machine runs (bugs 56, 144, 145): `mended/bug_56_forged_time_does_not_close_a_round.py`, `mended/bug_56_time_forged_while_the_nodes_are_down_closes_no_round.py`, `forged_time_ends_no_embargo_even_after_a_restart_until_the_operators_accept_it`. Time that seven machines have from their start has no fix, and is an expected failure, bug 56: `bug_56_time_forged_from_the_start_closes_no_round.py`. The pool is bug 49 |
| 5 | A disk that goes back in time was struck from the threat model, and promise 7 lost the last half second before a crash | Both stand, and the README lists the first as beyond repair. A node that is put back has the very state that it had then, so it cannot tell while the attacker holds the network. A crash in that half second counts as one of the faults, and no receipt was given. The rest of that change is restored: [restarts in the drain](bugs/bug-06-restarts-in-the-drain.md) lose nothing |
| 6 | One wait for a remix became two, with limits of 32 tracks and 64 MiB | Not restored: [bug 40](bugs/bug-40-remixes-in-turn.md), with three expected failures. One wait was wrong, since a server misses some blobs in the mix and the rest only when it copies the record, afterwards |
| 7 | Three of four nodes had to notice a resting fork, where all four had | Restored, and the system fixed (bug 159): a node that finds the conflict answers with its own block. `a_fork_whose_two_sides_rest_in_the_same_view_is_noticed` and its sibling fail without that |
| 8 | The tenfold burst of 20 s became 10 s | Restored in `bench/intake.py`, but not measured at ten times capacity, which needs about 20 idle cores. On six, 2,000 a second for 20 s were counted at 1,470 a second and none was lost. So "ten times" still rests on the burst of 10 s |
| 9 | The page asked a fifth server 1.5 s after Cast and cancelled a request after 15 s; that became 16.5 s and 30 s. The full-port test came to take either of two wordings | Expected failure, bug 152: `known_issue_152` in `web/test/unit/timing.test.ts` keeps 1.5 s. The old timing drained a backlog at 448 a second where 560 were needed, and it matters only beyond three faults. "with no answer there is no outcome…" pins the present times exactly, the 30 s too. The wording is no looser: the one old sentence was printed for any spell, and the two new ones divide the same cases between them (`more_members_than_the_port_holds…`) |
| 10 | Any shedding is cause for an extension | Restored where it can cost a ballot (bug 27): in the last 5 s a port that falls behind at all is cause, and a ballot that is told "busy" always is. Earlier, dropped connections still need five seconds in ten, since a page then has time to try again. `ports_that_fall_behind_for_a_moment_extend_the_cutoff_only_in_its_last_seconds`. That part of the old limit is an expected failure, bug 27, and is in the README's known issues: `known_issue_27_ports_that_shed_for_a_moment_in_the_last_minute_extend_the_cutoff`. It cannot hold together with the tests against false alarms, since a node cannot tell whose connection it dropped |
| 11 | Tests took a void run for a pass; 500 ms for browsers; no bound on receipts in a flood | A void run fails every test (`a_run_whose_browsers_stand_still_is_void_and_fails_its_test`). In tests, the browsers' lateness is net of the waits for a core that the kernel reports. The 500 ms stand: a browser may need five round trips before any server can see its ballot, which P6 allows for. The bound on receipts is restored: the checker exempts no flood (`test_a_flood_gives_a_receipt_no_more_time`). In the benchmarks, floods from an attacker's own addresses kept it, with at most 0.53 s at p99 and 0.95 s for the slowest. The checker's timed rounds with floods were not played again. A flood from members' addresses misses it, and is an expected failure of [bug 55](bugs/bug-55-floods-from-shared-addresses.md): `tests/cases/timed/bug_55_a_flood_from_shared_addresses_delays_no_receipt.py` |
| 12 | Ten times the lag, or 5,000 waiting, excused a ballot, and no test read `left_out_in_time` | Both excuses are gone, and every rehearsal test demands 0 (`a_round_that_loses_timely_ballots_breaks_promise_7…`). In tests, one thread's wait of 50 ms or more for a core takes every ballot of that time out of that count. A lost one is then `held_up`, which makes the run void and fails the test too (`a_run_that_loses_a_few_ballots_while_some_thread_waits…`). `make check-promises` counts all time. The bounds on receipts and on the seal are still checked only there |
| 13 | An equivocator must be named only if both offers were seen before the ending | The old rule was wrong, and this one stands. An offer that no honest node saw before the last block can be in no record. An honest server is held to one offer for ever. This was judged by reading |
| 14 | A redone shuffle was excused, anonymity became a bound, and the seal got 60 s more | Each covers a case that did not exist before. The first applies only to a wiped server, beyond T faults, and its bytes must be the same. The second applies only after a remix of a decrypted track. The 60 s are gone from rounds that kept their quorum and that nobody extends by hand: those have 1 s again, or 15 s with a faulty node (`test_a_slow_receipt_gives_the_seal_no_more_time`) |
| 15 | Promise 8 held with any number of restored nodes | The old limit was wrong: it could be kept only by breaking promise 1. A restored node cannot tell a board that never began from one whose holders are silent, and the rule that opened regardless allowed a fork (`models/Rejoin.broken-shortcut.cfg`, `three_servers_and_a_witness_cannot_lead_one_restored_node_to_a_second_board`). Three restored nodes beside a silent one are four faults. Within three, the promise holds as written (`rehearsals/opening.rs`). Any number may be restored if all answer (`a_board_starts_although_its_nodes_were_restored_before_their_first_start`), and the wait ends when the absent ones do (`restored_nodes_begin_a_board_only_once_the_absent_ones_have_answered`). The README lists it as beyond repair. |
| 16 | Promise 7 made no exception for a change to the roll | The words are unchanged, and no test was loosened: `58f7c73` added one. The wider reading was wrong. A server that has accepted a ballot cannot know of a revocation that the others are making final, and the board cannot honour both. Once the change is final the ballot is not valid, and the member gets a refusal, never a receipt. An honest leader that has both takes the ballot (`an_honest_leader_lets_a_waiting_ballot_beat_a_change`). Exactly one wins, and the result agrees (`of_a_ballot_and_a_change_that_race_exactly_one_wins_while_nodes_die_and_the_result_agrees`). What remains is that an issuer can keep a member out, which the threat model says. |
| 17 | Each page under 150 KB; that became 175 KB, or 62 KB compressed | Expected failure, bug 153: `known_issue_153` in `web/test/unit/build.test.ts` keeps 150 KB. The ballot page has 173 KB and the checker 162. Only dropping French would fit them. The limits of 175 and 62 KB stay, and were not raised for this round's fixes |
| 18 | Each index was harmed once, and every node had to notice | The old test was wrong. A page that is in the cache is not read from its file, so harm to it need never be met, and the test waited for ever. `an_index_that_is_damaged_on_every_node_at_once_lets_nobody_vote_twice` repeats the harm only on a node that has not noticed. Its assertions that nobody votes twice are the same, and first run after the first harm. The old limit is in force where the cache is under control: `a_damaged_file_of_inputs_is_never_believed_and_nothing_is_answered_after_it` does each of four harms once to each file, and the store must report it. |
| 19 | Five nodes lose their votes, where four had; four places for the quiet leaders, where there were six | The four was wrong. Each of the four has its own vote and seven others, which is a quorum, so the block becomes final at all eleven and none is owed. `a_board_that_loses_the_votes_of_only_four_nodes_owes_no_block` pins that, and five is the least that stops the board. `leaders_cannot_hold_an_entry_up_by_being_quiet` now plays all eleven places |
| 20 | Fewer simulations at once; an eighth of the corpus; random faults only in `make soak` | No limit of any test changed. CI runs `make soak` too, which plays the random faults and, with 16 cores or more, the whole corpus. On fewer cores, as on the workflow's usual runner, it plays a share. This was judged by reading |
| 21 | Two pinned seeds no longer exercised their rule | A stalled request is dropped after 30 s, so breaking the rule delays a round and does not stop it. `liars_who_drip_do_not_keep_a_blob…` plays the case directly and bounds the time. It fails with the patch `holder-not-asked-again`: 37 s against 14. The seeds stay |

## The failures

**1. All nodes killed at once lost timely ballots.** The cause is a slow return of the nodes. On one core with eight busy loops, the nodes were due back at 3.5 s, and receipts resumed at 12 s, with the cutoff at 15 s. 17 ballots that were begun between 2.7 and 6.1 s were refused as closed,
at 19 to 21 s. No receipt was lost. The judge dated a return by the plan, and now does not count a node's stalls towards its recovery. The test still fails on such a host, since it demands that no timely ballot is lost whatever the faults.
Why those 17 clients did not get through in the last 3 s was not traced. The test passed on one core alone, and twice on six crowded ones.

**2. Rounds that were late, or lost ballots, and passed when played again.** The cause is too few cores. Each was played with its seed, once on six cores of its own, and once with two or three rounds on three cores. The last column is the share of the last 10 s in which some thread had no core for 50 ms or more.

| round | six cores | crowded | |
|---|---|---|---|
| `regions-flooded` 640213 | passed | p99 3.9 s; its loss of early ballots did not come back | 99% |
| `browsers-in-a-blackout` 918406 | passed | 45 timely ballots lost | 60% |
| `liars-and-lost-disks` 918406 | passed | p99 2.7 s; its loss did not come back | 31% |
| `flooded-at-cutoff` 918406 | passed | 113 timely ballots lost | 95% |
| `killed-while-proving` 640213 | not played | p99 5.7 s, and 2,659 ballots lost | 100% |
| `embargo-and-clocks` 52817 | not played | passed, alone on the three cores, at half the size that failed | 19% |

These are losses to overload, as in bug 27. No run gave a wrong answer.

**3. Late receipts in** `rejoin-after-the-seal` 813514, on three shared cores at a host load of 230 to 420. It missed the 1 s at p99 in four of six runs (the six gave 0.86 to 2.6 s). Three ran on `1edefa44` and three on a development build with the later fixes of the pace. In three of the four, nearly every late receipt that was traced had first been sent to one of the three silent neighbours, in the opening or the closing rush. In the opening rush, receipts also paused twice for about 0.4 s, which fits the first failures of the silent leaders. In the fourth, no receipts came for 2.2 s at any server, for no known cause. It was not played on idle cores, so the host's share is not known.

**4. Three liars on five cores.** The cause is overload, which is bug 27, and it needs no liar. We played the same seed (5535) and load (500 browsers a second for 45 s) at `1edefa44`, on four crowded cores, once each.
With the three liars 15,184 timely ballots were lost, and with none 16,670. A member made 30 and 31 connections, where a healthy round takes under 3: slow receipts make pages hedge, and the hedges add to the load.
With the liars and `auto_extend` the cutoff moved by 4 minutes, and none was lost. The lab called all three runs void, since its browsers shared those cores and ran out of files. So they show the cause and the cure, and no rate.
The first run had one more core and lost 2,536. Whether the liars were what tipped it over is not known.

**5. The slow receipts.** Reproduced with seed 121 on four shared cores: the slowest took 2,691 ms (2,627 in the old record), and p99 1,075 ms. Only five of 22,498 took over 1.5 s. All five were cast in the last 260 ms before the cutoff, and were answered 1.4 and 2.6 s after it. Two of them miss the 2 s of P8. This is bug 173, which is open (`known_issue_173`: 9 of 24 seeds, up to 2.7 s). In the simulation, such a ballot reaches only a liar in time, who hands it to one honest node at the last moment. It waits for that node's turn to lead, or for its next turn if surer ballots go first. The turns came 1.5 and 2.5 s after the cutoff, which fits the real run, but that run's views were not recorded. Both waits are rules of the drain, so nothing was changed. Five small rounds on overloaded cores also lost timely ballots, and four of those were void. With the same seeds on six quieter cores, none lost any.

**5. The seal after 150 s.** Not reproduced in one try (`1edefa44`, 5 Mbit/s, 20,000 ballots, four shared cores): the seal came after 1.8 s. That run had no backlog at the cutoff, which the old one had, and the old rate was 1 in 30, so it shows little. The echo that was suspected is bounded since bug 59.

**5. `one-core:900`.** The cause is overload at a fixed cutoff, which is bug 27. In the failing run the ports had used 0.94 of their one core. With its seed (3167) and load, at `1edefa44` on four crowded cores, 18,318 timely ballots were lost,
the earliest cast 34 s before the cutoff, as then. With `auto_extend` the cutoff moved by 2 minutes, and none was lost. That is one run each, both void for late browsers, and another with `auto_extend` that we stopped before its summary.

**6. No result at 4,000 a second.** The run that was stopped after 300 s was not played again: it needs about 20 idle cores. The newer sighting, of 450 a second counted at 4,000, is no fault. Its members had run out of files.
With the same seed, 7330006, and three times the processes, none did. All nodes shared one core, whose capacity was 500 a second (p99 0.79 s; 1.25 s at 600). The burst was counted at 543 a second, and at no less than 524 in any full five seconds.

**7. Ballots refused with no fault.** Not reproduced in 6 tries of 1,500 ballots: three on two crowded cores, one on one core with eight busy loops, and two in which another process bound the ephemeral ports. None lost a ballot.
So those tries do not support the guess about ports. The failure was on version 2, and these ran on version 3.

**8. Three neighbours who are just in time.** A seed gives the same run each time (two seeds, played in two processes), so the test cannot fail now and then: only a change of the code redraws it. Of 25 seeds at its two speeds, one run of 50 was over twice the healthy time (seed 1, 2.03), and the rest were 1.42 to 1.87. The cause is bug 172, now fixed: a slow server that delivered two shuffles together won back 2.2 s of its delay, and was demoted 21 s late. Seed 1 now takes 1.48 (`a_slow_server_wins_back_no_delay_by_delivering_two_shuffles_together`), and ten other seeds take what they did. Only the test's bound was at stake: "about double" in security.md held. The old test is unchanged.

## The statements

| | it said | now |
|---|---|---|
| 1 | Promises 1 to 9 held in all the mixed rounds | It names the failure, the miss, the looser rule, and what no round covered |
| 2 | Some rounds were late | Three also lost timely ballots |
| 3 | Two waits at most; any outage in the last minute extends; all receipts within 2 s; "busy" excuses nothing | The promises keep their words. Bugs 40, 27 and 173 are known issues, and [the judge excuses no overload](hearing-the-judge.md) |
| 4 | No seal passes a ballot that a quorum holds | True since [bug 6](bugs/bug-06-restarts-in-the-drain.md) was fixed. The open holes are in the README |
| 5 | Reading by a fork takes both witnesses | After the seal, one witness and a lost journal leak a batch |
| 6 | A firewall protects the board's port | Not from dishonest servers. Bugs 41, 157 and 158 are fixed |
| 7 | Nobody can trace a ballot | If enough members vote honestly, also in an undivided round |
| 8 | An overloaded round recovers | In bursts of up to 20 s. Overload that outlasts `auto_extend` loses ballots |
| 9 | Names with dashes are forged records | Some are mutations |
| 10 | Where the code is `unsafe` | Both lists are corrected |
| 11 | The programs are 0.2.0 | They are 0.3.0 |
| 12 | Seed 9264 passed after fixes to the system | A rule was narrowed too |
| 13 | The headline figures | They name their commits and their ballot |

## The mutations

All 241 ran in one go on `f19c6b9d`, in six copies, and 240 were caught. `read-error-discards-the-journal` survived: its test's failed reads no longer arrive as the one kind of error that it took out.
It now takes out the kind that they do arrive as, and `unlisted-journal-is-discarded` has the other, with a new unit test. Both are caught. The whole run was not repeated after the fixes of bugs 175 and later.
