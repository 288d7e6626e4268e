# Membership runs a board, and one function decides a node's life

2027-01-10. In force.

## The problem

Of the last 205 bugs, 38 lay in restores and in a node's marks. Whether a node ran a board was a private mark, which a restore loses. The node then guessed the truth from its peers' news, with a rule for each field, and readiness was worked out three times. Three bugs were held back because each cure brought an earlier bug back: [846](bugs/bug-846-a-missed-correction.md), [869](bugs/bug-869-a-removed-register-that-never-ran.md) and [884](bugs/bug-884-a-false-alarm-for-a-later-meeting.md).

All three asked a question that nobody could answer: what did this operator decide on a disk that is gone? The board knows what matters of that.

## The design

`server/life` has the facts, and `plan`, which has no I/O.

| question | before | now |
|---|---|---|
| Does the node run a board? | its operator's mark, withdrawn by a rule over "claims" | the operator's yes, or a certificate of any block, from any one peer |
| Had it approved a meeting? | ask the operator again, for every later meeting too (884) | its own signature on the board |
| Does anyone wait for a restored node? | yes, unless T + 1 servers are known to stay out, which one that has removed the register cannot say (869) | only if T + 1 servers say that they run it, and it has no block yet |
| How did a missed round end? | unknown, so it stays listed (846) | news says whether it was withdrawn |
| Is it ready? | `survey`, `needs_quorum`, the metrics and `preflight`, each by itself | the plan's list of troubles. `preflight` asks the running node for it |

Evidence is now positive: a node acts on what peers can show, and never on what they fail to say.

The marks `named`, `shunned` and `lapsed` are gone, with `Claim`, `stop_if_given_up`, `awaits_return`, `awaits_return_to`, `stays_out`, `is_abandoned`, `needs_quorum`, `Survey`, the supervisor's list of expected registers, and the news of what a node shuns. The mark `withdrawn` is new. A register's `begun` now means that its board has made a block.
Older folders need no migration: their `approved` on a register is read as a yes, their `begun` implies a block, the three dead marks are passed over, and a replay of the board writes `withdrawn`.

A successor is still signed only on the operator's yes. A certificate makes a node run one, but a successor that has a block was founded already.

## The simulation

`life/simulation` has 5 to 11 nodes, and 72 events a seed. It drives the real `plan` and `report`. Its boards, disks and operators are a model.

| promise that is broken | rules of 0.5.0, of 300 seeds | present rules, of 3,000 seeds, with up to T liars |
|---|---|---|
| trouble for a withdrawn round (846) | 6 | 0 |
| sent to a board that nobody runs (869) | 281 | 0 |
| asked for an approval that it never gave (884) | 23 | 0 |
| needs a second approval | 275 | 0 |
| ready outside a board that runs | 206 | 0 |
| seven others, among them that no secret of a live round is destroyed | 0 | 0 |

The first column is a transcription of the old rules, since those lived inside HTTP handlers and could not be driven. It was written after the new ones, and with the three bugs known, so it shows that the promises can fail, and not that the simulation would have discovered them. The cases with real processes failed on the old program, and pass now.
With events drawn one by one, 846 never came up in 300 seeds: it needs four in a row during one outage. It took a correction that bodies approve at once, as they do.

## What it costs

- **Lines.** The folder, the exchange, the host and their four files of `http` and `node` had 9,875 lines. With `life` they have about 10,380, and the simulation has 770. We had expected fewer. The rules shrank, but the facts are now written out as types, and read in a file of their own.
- A body that stays out of a vote runs its board all the same, and keeps its record, unless it removes the register.
- A restored node is ready while the only peer that still runs a register is down. It joins when that is back. Before, it was unready, and could do nothing about it.
- A proposal whose secret is lost fails `/readyz` only once T + 1 servers have approved it. Until then `preflight` and `approve` warn.

## What was weighed, and not built

- **Membership only for restored nodes.** It changes less, but needs a second rule, and leaves a board with a bare quorum beside idle members. Bug 1010 was bodies leaving a board that a fourth still needed.
- **Reading rounds' approvals back too.** Without its secret an approval does nothing, and the backup brings both. It would also hide an old disk from `restore`, which knows one by its missing approval.
- **No removal of a live register,** as the study proposed. It is the only way to free the disk of a lost board, and six cases and the guide rest on it.
- **Stopping a register that everyone else has left.** A restored peer looks just like one that has left, and needs this node's certificate.
- **One record for each item, in place of marks.** A mark can be made on a full disk, as a second name for an old file. That is when an operator most needs to remove something.
- **Deleting `stale` and `recorded`.** The first tells a proposal that `join` dropped from one that the operator declined, and the second is an operator's decision. Both still decide what is deleted.
- Deletions stay with `life/keep.rs`, for one item at a time, and are not in the plan. They must rest on facts that are read under the folder's lock, and the plan's may be a second old.

## Tests that changed

| case | why |
|---|---|
| 781 | A restored node now rejoins by itself, so a firewall keeps it out while `/readyz`, `preflight` and the metrics are compared. They are compared again once it is back |
| 803, 817, 884 | The second approval is taken out of the set-up. The promises are the same |
| 470, 1010 | A body leaves a board that has blocks only by removing its register. The promises are the same |
| `a_register_stops_with_its_last_vote_only_until_its_board_has_made_a_block` | It replaces the test that a register stops when its vote has ended and moved. Such a register now rests |
