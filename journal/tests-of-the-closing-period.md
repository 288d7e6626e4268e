# The tests of the closing period

2027-01-08. In force.

**The problem.** [The closing period](closing-period.md) replaced the drain, and most of the drain's tests named its parts. A fault test may go only if its successor is as strict. This entry lists both, for a reader who did not write them.

**What moved.** The promise is now about the close, and has no margin: a ballot that is cast at the very close is owed, where the last 250 ms were not. Between the close and the cutoff a ballot is no longer owed.
So each fault near the old cutoff is played at both times.

## The simulator

Every run now checks its own seal (`model/closing.rs`), in all of the simulator's tests:

- If the seal came with allowance left, every ballot cast by the final close is counted, however many nodes failed. The same holds if all faults ended two periods before the top, or if a quorum was sound through the period.
- With at most T faulty nodes there is no extension, and the seal takes 5 s at most. It was 15 s, in one test.
- The judge still fails a run that counts anything first sent after the cutoff and its tolerance.

Its clients run the real `Schedule`, where they had timing of their own, and its period is a meeting's 5 s. That changes what every seed draws, though not the faults of a random scenario.

| old | successor | what differs |
|---|---|---|
| `drain::with_any_three_failing_or_lying…` | `closing::with_any_three_failing_or_lying…` | the same 64 seeds at both times; three more lies, and floods; half have an allowance |
| `drain::the_same_holds_while_the_issuer…` | the same name | at both times. A change may now get in until the whole tolerance has passed, and not half of it |
| `drain::when_all_is_well…`, `an_extension_that_enough_nodes_hold…` | the same names | the first also with an allowance |
| `known_issue_173_…` | `ballots_of_the_last_instant_have_their_outcome…` | it passes, at both times, and times the client |
| `what_was_accepted_counts_after_a_power_cut…` | `what_was_cast_by_the_close_counts_after_a_stall_and_a_power_cut_everywhere` | at both times. **It needs an allowance,** since no pool is saved: with `auto_extend` off, that stall and power cut at the close lose ballots. At the cutoff it is also played without one |
| `outages::after_a_blackout…` | the same name | at both times, and it checks the ballots. The extension is no longer a fixed 40 s, so the seal is timed from the last one: 3 s, where it was 15 |
| `three_silent_servers_extend_nothing…`, `restarts_in_the_last_minute…` | the same, and `restarts_before_the_close…` | 3 s for the seal, where it was 15 |
| `an_outage_extends_the_cutoff_also_after_a_hiccup…` | `an_outage_in_the_period_extends…` | Two of the old cuts no longer extend: one ends before the close, and one lasts 0.9 s. All cases now check that no ballot is lost. Four are new |
| `cutoff::*` | unchanged | |
| | `an_outage_or_a_flood_that_ends_two_periods_before…`, `the_allowance_starts_afresh…`, `a_blackout_that_no_node_notices…`, `a_late_ballot_has_its_outcome…` | new |
| | `seeds::the_closing_period_keeps_its_promises…` | new: the 200 random scenarios, with all faults moved to the close and to the cutoff |

`a_false_shuffle_that_is_beaten…` sweeps a liar's delay, and requires that some offers reach the board and some do not. With the new draws all ten did, so the sweep goes on from 600 to 800 ms. No run was taken out.

## The core

`tests/drain` became `tests/closing`. Its nodes now exchange real heartbeats and have monotonic clocks, where every peer used to count as present.

| old | successor |
|---|---|
| `seal`: the seal follows at once; with three silent it waits for the tolerance; liars that never drain | `with_all_nodes_or_with_three_silent_the_seal_follows_the_cutoff_at_once`, `three_nodes_that_die_at_any_moment…` |
| `seal`: a standstill; empty blocks | `liars_cannot_seal_a_timely_ballot_out…`, until two periods before the top |
| `seal` and `submissions`: restarts, lost disks, saved ballots, power cuts, nodes that were away | `a_restart_spoils_the_word…`, `three_liars_both_witnesses_and_the_first_three_servers…`, `a_node_that_comes_back_after_the_cutoff…`, and the simulator's power cut |
| `seal`: lists shown to some nodes; an early seal; a fast clock; all cut off | `words_that_liars_show_to_the_leader_alone…`, `a_seal_before_the_cutoff_gets_no_vote…`, `a_server_whose_clock_is_fast…`, `with_no_allowance_left…`. A seal that is early by less than the tolerance now waits for the voter's clock, and is not refused at once |
| `submissions` and `clocks`: a late ballot with liars' lists or slow clocks; forged lists | `no_node_votes_for_a_ballot_after_the_tolerance…`, `three_liars_and_four_slow_clocks…`, `only_authentic_words…` |
| `submissions`: last moments, rivals, hoards, forgeries | the same names |
| `changes`: a ballot relayed ahead of its change | `…is_relayed_again_within_a_second`. It is no longer kept, so it needs its server or its client to live |
| `changes`, `extensions`: the others | the same, or nearly the same, names. A change is refused after the whole tolerance, and not after half. An extension is saved when its consents are heard, and not at a tick |
| `outages`: pauses, cuts, shedding, busy ports | `words`, each with cases on both sides of its limits. Trouble of under a second spoils nothing, and the simulator shows that it loses nothing |
| `outages`: the ladder, the total, liars' consents | `allowance` |
| `outages`: holding back | `holding_back`. Only a consent that is no rung holds back, so the tests of the short hold and of who kept a quorum went |
| `outages`: stutters; `known_issue_27_*`; `known_issue_155_*` | `a_stutter_with_no_node_to_spare…`; the simulator's unnoticed blackout, and `a_port_that_is_busy_for_a_moment…`; `clocks_that_were_fast_for_a_while…` |
| `rations`: links of 100 and 10 Mbit/s | all at 10 Mbit/s. The last call and the echoes, which sent everything at once, are gone |
| `clocks`, `outages`: jumps and the older clock | `a_step_of_the_clock_in_the_period_or_over_it_spoils_the_word`. **A jump of most clocks before the close is no longer made up for,** and one past the top seals at once. That now rests on authenticated time |
| `seal`: how often lists are repeated and passed on | none, as there are no lists |
