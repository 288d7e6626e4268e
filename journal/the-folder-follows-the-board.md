# A node's folder follows the board

2027-01-09. In force.

A round's life on a node was held in five marks, its proposal and the board, and each rule read some of them. Bugs 582, 584, 585, 586, 590, 592, 687, 708 and 709 came of that.

`Life`, in `crates/server/src/folder/life.rs`, now has two facts: what the marks ask for, and how the round stands on the board that its manifest names. `keep` says from those what stays on the disk, and `claim` whether the register must run. Neither reads a file or a clock. `following.rs` carries them out.

`folder::tests::lives` drives one node's real folder through seeded lives. With each rule taken out in turn, it found 582, 584, 585, 586, 590 and 687, and missed 592, which has a test of its own. Its first generator missed 586 and 590 too, so some lives now keep to one vote. Other lives add a correction, a disk that fills in the middle of a step, and a change of bodies at any moment. Bug 587 is a rule of the board, which `core/tests/register/calls.rs` has.

## What a node's folder destroys, and on what evidence

| what | where | evidence |
|---|---|---|
| a round's secret, and the node's copy of its backup | `end_round` | a final standing on the board that its manifest names, and no fork |
| the same | `follow_retired_keys` | signed news of T + 1 servers, and no fork |
| the same | `retire`, `remove` | the operator's command |
| a round's journal and record | `keep_only` | the operator's removal, and also its end, a fork, or the removal of its register |
| its blobs alone | `keep_only`, `run_live` | the operator's removal, and a whole record that `retire` has verified |
| a register's board and roll, but not its journal | `remove` | the operator's command that names it |
| an unapproved proposal's file | `settle` | a date, if the node has no secret of it and no journal of its register. The board takes that back |
| an unapproved round's key | `join` | the operator's command |
| the key that false terms took | `take_for_the_board` | the board has called a round with that id |
| an unused one-time key | `store_proposal`, `settle`, `expire_keys`, `restore` | the organiser's terms that name it, authenticated time, or a backup that is newer than the disk |
| a register's journal | `restore` | a backup of a round whose approval is neither in its folder nor beside that journal |
| prekeys | `offer_prekeys` | a board that has caught up, and has no approved series |
| the same | `join` | the operator's command, while no series is approved here |

## What the other programs destroy

| what | where | evidence |
|---|---|---|
| the letters, and the secret that makes them | `office/issuer/forget.rs` | the issuer's `forget`, or the console's task for it |
| the desk's secrets and requests | the same | that, and also the servers' word that no vote is left ([588](bugs/bug-588-forget-on-silence.md)) |
| the former secrets of a roll that is made again | `office/issuer/roll.rs`, `map.rs` | the organiser's `propose`, or `issuer second`, on another list |
| a desk's request, and its note of an unfinished change | `office/help_desk/requests.rs`, `office/issuer/unfinished.rs` | the request is settled or declined, or the change has ended |
| the totals that were counted by hand, and the mail's settings | `console/officer` | an officer's request that names them |

All else that they delete is a draft, a cache, or a download that can be fetched again.

## What a new format should do

The marks are those of 0.4.0, and `recorded` and `stale`, which 0.4.0 ignores. Who removed a round follows only from the marks beside `removed`. One file that says who decided what would be plainer.
The news should also say how a round ended. A node that hears of an abort from its peers before its own board shows it carries out a waiting removal, where it would else keep the record.
