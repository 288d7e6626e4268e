# Rejoining between rounds, and founding a successor

2027-01-08. In force for rejoining. [A later entry](founding-a-successor.md) replaces what it says of successors.

A register outlives its rounds. Two rules of version 3 assumed that a board ends with its one round, so both were modelled before they were built.

## Rejoining

A node that has lost its journal waits for eight peers who remember theirs. After the seal, version 3 makes do with seven, so that three dead nodes and one lost disk cannot strand a sealed vote.
Four liars can then fork the board, but only after the last receipt. On a register, more receipts follow.

The plan was: seven suffice while no round is open, and that node votes for no opening until eight have answered. `models/Rejoin.tla` gained the next round's opening.

| liars | rule | a receipt can be dropped | states |
|---|---|---|---|
| 3 | the plan | no | 105,392 |
| 4 | the plan | **yes** | 101,119 |
| 4 | always eight | no | 95,798 |

The plan guards the wrong vote. The node has already voted for the opening, and forgotten it. Four liars and three honest nodes that were cut off tell it that no round is open. It then votes to *skip* those views, which undoes the opening and its ballots.

"Always eight" is safe, but gives up what version 3 promises after a seal. Between rounds seven buy nothing, since the next round needs eight anyway. So seven suffice only while the latest round is sealed and not yet retired, when waiting could lose a vote.
The price is one case beyond the three liars of the brief: four liars, a lost journal, and three honest nodes cut off from one round's mix until the next has ballots.

## Successors

The draft took seven signed stops, and "the longest chain of changes that a certificate among those nodes proves". `models/Successor.tla` has eleven nodes, three liars and one lost disk.

| rule left out | result |
|---|---|
| a stop shows the highest *notarized* block, and not only final ones | a change is lost: liars can keep a finalization to themselves, and still give the issuer its receipt |
| a node that lost its journal signs no stop | a change is lost |
| a stop is permanent; no change follows a handover; seven stops and not six | a change is lost, each time |
| eight stops | no change is lost, but two successors can be founded, since two sets of seven may share only the liars |

The draft had the first wrong, and missed the second and the last.
