# Waiting for members who have signed their presence

2027-01-10. In force, but [who is missing, and the price,](waiting-though-others-get-through.md) have changed. It replaces the ladder of [closing-period](closing-period.md), and the roll call of [bug 682](bugs/bug-682-an-outage-between-members-and-servers.md). The period and the words stay.

**The problem.** Servers inferred from TCP what only a page knows. The roll call saw nothing behind a proxy (682). Three sockets could hold a vote open, a stranger's too (789), and so could a hall's new address (876).
Each rung of the ladder was a new close that needed four servers to be well in one period, so faults in turn added up (829), and the seal waited for the rung. A calm of at most 16 s was too short for Chromium (721).
A round that was kept shut had only the ladder to make up for it (753).

**The design** is in [the specification](../docs/spec-closing.md). A page signs that its member is about to vote. A server gives its word after any clean period since the close, and is not well while members are missing. Waiting is an extension in short steps, which leaves the close and the words alone.
The record's format did not change, but for the limit of `auto_extend`.

## Who is missing

| option | why not, or its numbers |
|---|---|
| Each open lease buys a fixed time, and pages release theirs | On paper. At 111 members a second, 550 hold a lease when the network fails. At 0.1 s each they buy 55 s, and a price that rides out 90 minutes makes every abandoned page cost 10 s |
| The silent outnumber those heard since | On paper. When a burst of voting ends, nobody is heard after its last abandoned pages: 13 of them at 111 a second, which would hold every such vote |
| The same, less one in 16 of those who finished beside them | Built. One in 50 is then far from the line: of 100 pages, 10 must be abandoned together |
| Count all who were heard since, for good | A trickle of 1% would outnumber 550 in eight minutes. So only the last 20 s count |
| Pages that have voted stay present, as witnesses | It would protect the last three voters of a hall. But people lock their phones once they have voted, which would look like an outage |

**A wrong guess.** We first counted as "getting through" whoever was heard 1 s after a group's last presence. The simulation of a quorum that is cut off lost a ballot at once. A meeting's pages open together and renew in step, so those who voted between the last renewal and the outage outnumbered the rest.
Members now count only once the group was due.

**A second one.** A tester cut off 70% of 8 members a second, and 157 timely ballots were refused. The silent are a stock, of 22 there, and those who get through are a flow, of 58 in 20 s. Now only what exceeds half of the earlier flow counts against the silent.
The cost: where over one page in 16 is abandoned and a busy vote suddenly slows, the seal waits. An outage of under half the members is still not seen, and nor is one that a surge hides.

**A third.** When 30% came back from an outage first, their backlog outnumbered the group, and 125 ballots of the rest were refused. A group that has been missing for 20 s is now its own sample: the wait ends when half of it is back.
The cost: if most of it gives up for good, the seal waits for all that it bought. Whoever comes back after the first half and the calm is still too late.

Liars gave two more rules. They could relay presence and drop ballots while members reach only them, so a server believes at most 2M times as many as came to it directly. And a server that was down knows of nobody, so with three liars it could seal: it now believes T + 1 others.

**The price.** Three members buy nothing, since a family's phones fail together. Each further one buys a minute, or a twentieth of a short allowance. So 13 ride out ten minutes, and 93 the whole default. A hall of ten that is cut off for half an hour loses its ballots, which the roll call would have saved with no proxy in the way. That is what it costs to keep ten members from holding a vote open.

## How to wait

| option | why not, or its numbers |
|---|---|
| No extension: the seal just comes late, and blocks take ballots until then | The record would not say which cutoff was in force, and one lying leader would decide what is late |
| A new kind of statement for waiting | A change in both verifiers and the page, for one bit. The odd millisecond carries it, and `extend` never signs such a time |
| One step of 5 s at a time | 1,080 extensions in 90 minutes |
| Each server signs all steps up to its own earliest word | Built. The latest that suits a majority wins. An outage of ten minutes past the cutoff took 23 extensions |

In the simulation the seal followed 21 long outages by 35 to 41 s: a calm of 30 s, half a period, and the rest of a step. The ladder's rung after ten minutes was up to 5 minutes away.
The calm cannot go, since members who cast during an outage have no presence, and their systems pause between tries.

A calm for a busy port counts only from the close. Ports drop a stranger's small flood before it as a matter of course, and a calm for that would let it delay every seal by 25 s.

After faults in turn the last word can be 15 s late. While no ballot waits, the servers do not extend for that.

## A late opening

A rule of the board could move the close at the opening. But the cutoff can pass before any opening, so that needs a second rule for the seal, and both in every verifier. Servers already agree on the open round's cutoff, so they sign the later close as operators would. That needs no allowance, and follows a chain of waiting rounds.
An opening that is late for another reason counts from a minute, so that the first block's delay moves no close. We first had voters check the date of every opening, which kept a round shut while two of four clocks were wrong. A server now only refuses to consent to a date that it did not see.
We first gave the time back to a round that was approved after its `open`, too. That moved the close of a vote that was to open "in 0s", which the bodies had just approved as it stood. Such a round now keeps its close, unless another keeps it shut.
A jump of the clocks is no lateness, and no outage: nobody has waited.

## What no design mends

- A member of whom no server has heard looks like an abstainer, and three silent phones look like three flat batteries. That is what is left of 682.
- Capacity times time is finite, so an overload that outlasts the allowance loses ballots (27, 55). The default is now three times as long.

[The known issues](../docs/known-issues.md#when-a-ballot-can-be-lost) state both as limits.

## Checks

`models/Closing.tla` has the sliding period, the steps, the calm and a group of members. Nine configurations hold, and fifteen that each leave out a rule fail. Our first version had not finished 2.7 million states in 12 minutes. Forgetting spent consents, and stopping once the ballot is counted, left 214,000 in it, and 449,000 with an extension by hand.
It was written after the first draft of the code, and found no fault in it. It takes the count of the missing as given, and that is where the fault was.
`core/tests/closing/missing.rs` and the simulation's `cases/missing.rs` test the count, with the new lie `false-alarm`.

| lines, without tests | before | after |
|---|---|---|
| the roll call, in `server/net` | 310 | 0 |
| the ladder, and the round that must wait | 131 | 73 |
| the rest of `core/closing` | 617 | 770 |
| presence: its format, its relay and the count | 0 | 530 |

So the close has 300 lines more, where we had guessed 350 fewer. What went is the guessing, and the rule now runs in the simulation.

### Tests that changed

| old test | successor, or why it is gone |
|---|---|
| `the_ladder_is_the_specifications`, `the_ladder_starts_afresh_…`, `the_calm_stops_growing_…` | Gone with the ladder. `the_last_moment_is_a_cutoff_of_waiting_…` has the bounds |
| `endless_overload_climbs_to_the_top_…` | `endless_overload_waits_until_the_last_moment_…`, which also allows no gap |
| `a_longer_outage_earns_members_a_longer_calm_…` | `after_an_outage_members_get_as_long_again_…`. The longest calm is 30 s, where it was 64 |
| `after_a_long_cut_members_get_eight_seconds_…` | `after_a_cut_members_get_as_long_again_…`, with 9 s |
| `servers_that_lack_words_consent_after_two_seconds_…` | The same, with all nine overloaded. With three words in and no ballot waiting, `faults_in_turn_…` now forbids the extension, and `with_three_words_and_no_ballot_waiting_…` bounds that |
| `…both_sides_of_a_rung…`, `no_server_climbs_further…`, `an_outage_after_an_extension_by_hand_…`, and four in `holding_back.rs` | The same, with steps. An operator can no longer sign a step |
| `gives_word` in `words.rs` | It requires the word at the cutoff, and not within 500 ms, since a spoiled word now comes later |
| three tests that overloaded every server at the very close | They do so in the middle. At the close it now delays the words by a millisecond |
| `three_liars_both_witnesses_and_the_first_three_servers_…` | A timely ballot now waits. With none, those servers may give their word after a clean period |
| `an_extension_that_comes_after_the_cutoff_and_its_own_close_…` | The same, for an extension that moves the close |
| `liars_cannot_bury_…` | A node keeps 14 consents of a server, and not 8 |
| `a_wait_never_takes_the_allowance_…`, `two_rounds_that_wait_together_are_not_extended` | They pinned bug 753. Their successors require the whole window |
| the simulation's `input owed` | Ballots are owed up to the close, and no longer up to each rung's |
| `a_late_ballot_has_its_outcome_…` | Its flood lasts the whole period, since one of 1 s needs no extension now |
| `an_outage_in_the_period_extends_the_cutoff_…` | `…holds_the_seal_for_a_clean_period_…` |
| `known_issue_682`, `known_issue_829` | They pass. The first has 24 pages, without which no server can miss anyone |
| `auto_extend_is_…` in `cli/tests/organiser.rs`, the defaults in `plan/times.rs`, and the manifest's limit in both verifiers | The same, with 90 minutes and two hours |
| the model's configurations | Runs with every kind of fault stop once the ballot is counted. `endless-outages` follows them to the seal, with an allowance of two ticks and not three, and now with an extension by hand. Most that must fail have six ticks and not eight |

## What liars can still do

- On a roll of over 2,000 a page renews its presence at one server. Liars that most open pages have chosen can stop relaying for them, and so cause one calm. Those pages' ballots and their `left` then reach honest servers.
- A leader that dates an opening back can deny a late round the time that it would get back.
- Liars can complete an extension with their own consents, and keep it from every honest node. So a client tells a member of an extension only if T + 1 servers show it.
