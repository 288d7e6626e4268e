# Naming a lie that comes late

2027-01-05. In force.

**The problem.** In one checked round (`liars`, seed 9264) a server signed two shuffles in each of 20 slots and was not named. It showed one
of each pair to the even nodes and the other to the odd ones, after the slot was taken. The board takes no offer for a task that is done, so
every node dropped what it had seen. `a_server_whose_two_offers_both_come_too_late_for_the_board_is_named` plays that, and failed.

| option | verdict |
|---|---|
| Let late offers on the board, where the second names its author. | Every honest offer that loses a race would be in the record. Offers for a step that is barred to their author would still be dropped. |
| Blame a server for any offer that the rules refuse. | Honest servers are late too. |
| Nodes pass on what the board will not take, and a server that has both posts them. | Chosen. It is one new statement, `Expose`, and costs a healthy round nothing. |

A node keeps two offers for each task and author, none larger than an honest one. It sends four of an author's in a tick, and repeats them after
pauses that double. Both offers must name this board's input: an honest server that has seen two sides of a fork signs one shuffle on each.

**A false shuffle that was beaten** as it reached the board was never looked at. Its first T checkers now look at it, unless their links
are full. Each stops at the first true one of an author in a phase, so honest servers that lose races cost little.

Our first version started those checks before a server's duties. A liar that rations its blobs then took 42.6 s in simulation, where the bound is
42.5 s. Over the test's 13 seeds:

| checks of beaten offers | seconds from cutoff to result |
|---|---|
| none | 35.5 to 41.5 |
| before the duties | 37.6 to 42.6 |
| after the duties | 37.2 to 40.6 |

## What cannot be named

- **Whatever arrives after the last block.** The record ends there. A server can sign a second offer a year later, and it changes nothing.
  So a rehearsal lists a liar's offer that nodes saw only after the ending, and does not demand blame for it. It still fails if one arrives just before, too late for an
  honest leader.
- **A false offer whose blobs nobody got.** An offer is only digests. To an observer a liar that withholds looks like a server that crashed, so
  no rule can be sure to name false offers. For that reason nobody fetches the blobs of an offer that never reached the board.
- **A false offer that is still being checked when the round ends.** Waiting for it would let a liar delay every result.

None of these can be accepted, so none touches the result.
