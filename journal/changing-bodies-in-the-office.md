# Changing bodies in the office

2027-01-10. In force. It replaces [passing the roll on](passing-the-roll-on.md).

## The problem

In 0.5.0 the old board committed the roll to one successor, for good, before that had run. A successor that then could not start lost the roll (731, 867), and so did a board that was lost (799, 848).
Marks and withdrawals crossed with the roll, so `propose` and `approve` pieced one vote together from several boards, some of them gone. That bred 611, 795, 839, 840, 864, 865 and 873.

In version 5 a successor carries its own proof (spec 5.8). This entry is about what people do for that.

## The steps

They are those of 0.5.0: `federation`, `join`, `propose`, `approve`, `hand-over` for a body that leaves, and `invite`. Only a second issuer has a new one.
A lost board, a register that does not start, and a change that is called off too late all take the same steps, with the next number.

| question | chosen | rejected |
|---|---|---|
| When does an issuer sign? | The first with its yes to `propose`. The second on the finished register, whose id it can compare | Signing the list first, as for a roll: two trips of a file, and a signature that fits any bodies |
| Where does the list come from? | The old nodes and the desk's store together. The desk counts as T + 1 nodes | The desk alone: a folder of 0.5.0 has no list until it has met a board. The nodes alone: they may all be restored |
| What if only the second issuer remembers a change? | It refuses, and writes its list for the organiser | Replaying it later: nothing would hold the opening back |
| When does the desk leave the old register? | Once T + 1 nodes have taken the proposal. It then waits | At the founding: each change meanwhile would void all signatures. At the yes, as in 0.5.0: a folder that named the wrong federation stopped the desk |
| When is a register founded again? | By itself if the federation differs, the list is stale, or T + 1 servers call the board lost. Else with `--new-register` | After a timeout: an outage would cost new pages and eleven approvals |
| How is a change called off? | If no old node has signed, the vote goes back on the old register. Else it founds one with the old bodies | Always founding: simpler, but the usual case would need new pages and the second issuer |
| Can a register's first vote move? | No. `propose` names `new --after` | Yes: its folder's `register.json` is what every desk and letter goes by |

`propose` refuses while T + 1 old nodes call a round unfinished, so the desk never leaves a live vote. While the old board runs, both issuers' commands also refuse a stale copy of the desk, since serial numbers begin again on a new register.

## No vote crosses registers

A round on a successor follows nothing. What an earlier register holds is now only looked at, by `Precedents`:

| on an earlier register | the vote's own folder | another folder, same title |
|---|---|---|
| a result | refused | warned |
| a candidate has withdrawn | refused | warned |
| marks for paper | the organiser must confirm that no earlier paper counts | the same |
| silence | warned of all three | the same |

**A corrected list before the letters** is withdrawn on a best effort. A board that does not answer in 5 s gets a warning, where it took `retire --remove --unfinished` at each body.
We first kept that refusal for a round that the node had seen begin. But each approval of the correction takes a node off the old board, so the last operators would always have met it.
Three refusals stay, since they cost nobody a step: the old round has opened, its roll has been changed, or the organiser's folder does not know it. So does [734](bugs/bug-734-an-unsigned-word-that-a-vote-is-dead.md), for a round that the node has seen end.

## Lines, which did not shrink

| | before | after |
|---|---|---|
| `organiser/line` | 244 | 638 |
| `other_votes.rs`, `propose.rs`, `draft.rs`, `board.rs` | 1,349 | 1,248 |
| `left_behind.rs`, now `replaced.rs` | 221 | 200 |
| the two `hand-over` commands | 56 | 83 |

We expected most of `line.rs` and all of `left_behind.rs` to go. That was wrong. The office now gathers the list and collects signatures, which the board did before, and it still has to tell which successor of 0.5.0 got the roll.
Most of `left_behind.rs` was about series and corrections on one register, which have not changed. What went is the waiting for a board to be certain, and every rule that linked rounds across boards.

## Wrong guesses

- We took a lost board for a silent one. The nodes that remember it go on saying that its round is open, so `propose` sent the round again as unchanged. It now asks whether the board is lost, whatever the round's standing.
- We wrote a timeout that doubled for long lists. The client's deadline already grows with each byte, so it went.

## Limits

- A desk keeps no refused requests. So a lying old node can put on the list a change that an issuer signed and the board refused, such as a revocation of a member who had just voted.
- With the old board gone, nothing shows that a copy of the desk is stale, unless it lacks a change that a node knows. Its addresses may be old.
- A paper ballot of an aborted vote is kept out of the count by people, and no longer by a mark.

## Tests

New, in `tests/known-issues/mended`:

| case | shows |
|---|---|
| `bug_867_all_bodies_change_with_the_old_board_gone` | every body changes with no old node running. A list without a known revocation is refused, and three signatures of five start nothing |
| `bug_867_a_change_of_bodies_outlasts_restores_that_stop_it` | the second attempt starts, without the leavers |
| `bug_867_a_change_of_bodies_by_0_5_0_holds_the_next_votes` | folders of 0.5.0 after a change hold a vote, and change again |
| `bug_864_nothing_of_a_vote_is_left_behind_unnoticed` | the table above |

| old test | successor, or why it is gone |
|---|---|
| expected failure 731 | mended. It asked that the first attempt start, which [cannot be had](bugs/bug-731-a-newcomer-that-stays-away.md). It now asks that the roll outlast it |
| expected failure 799 | `bug_799_a_lost_board_costs_no_letters`. The abort that it asked for is [a limit](bugs/bug-799-a-lost-board-cannot-abort.md) |
| expected failure 848 | `bug_848_letters_outlast_restores_before_the_first_block`. The round itself still never opens, and a new one does |
| expected failure 891; 881, 890 | gone with the guard that kept a restored node unready for the old board, which no change needs now. See the first new case |
| `867_a_node_restored_while_a_successor_waits_is_not_ready` | the second new case. 889 still waits for the same words in `/readyz` |
| 611 (three cases with a change of bodies), 839, `840_a_first_vote…`, `840_marks_stand…`, 865 (two) | gone, since no mark or withdrawal crosses. The new 864 asks for the refusal or the warning in their place |
| `840_a_failed_rerun_hides_no_marks` | the new 864, on the vote's own register and on a successor |
| 795 (two) | the new 864 has the refusal by `propose`. `approve` no longer checks another federation's shortlist |
| `864_a_corrected_rounds_id…`, `864_two_changes…`, 873 | gone with `--replaces` across boards, which the new 864 sees refused. `864_a_vote_with_a_result…` is unchanged |
| 586 | uploads a successor of version 5, and now has the issuer's key too |
| 708, a round | the same, and then the old bodies hold the vote |
| 708, a meeting | the bodies remove the series before their turn to sign, since a signature can no longer be taken back |
| 714 (two), 720 | one more leaver signs, since witnesses count |
| 668, each remedy | damages `lines/`, which has taken the place of `successions/` |
| 889 | gets its second successor from `--new-register`, and not from a copy of the desk |
| 790 | listens in place of a node that stays, which `propose` now calls first |
| 874 | begins on 0.5.0, since only its successors have that proof |
| `an_organiser_whose_board_is_lost_before_the_letters_founds_another` | expects the warning of a best effort, where `approve` refused |
| `guides/successors.rs` | the same story with two issuers. The stale list comes from the second, where it came from a copy of the desk |

## A wait that the redesign dropped

`approve` used to wait for a board that was catching up, before it judged a replaced round on it. When silence became a warning and no longer a refusal, that wait went too. The case of bug 128 then failed once, in two whole runs and sixteen plays by itself: a node kept the replaced round.
We read the cause from the code, and did not catch it in the act. The wait is back for a register of another line.
