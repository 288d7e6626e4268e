# Founding a register, and correcting a vote on it

2027-01-08. In force.

A register's board decides which round of a vote is in force. But the board must first exist, and the five commands may gain no step. This entry says what stayed off the board, and why.

## What still travels beside the board

The first plan was to send only the founding through the nodes' exchange, and every later round as a `Propose` on the board. It fails on box keys. A manifest lists each server's key, and not its signature.
If each server checked only its own, M − T approvals would leave T keys unchecked. An organiser with T dishonest servers could choose those, and hold 2T shares.

| option | cost |
|---|---|
| the signatures go into `Propose` | the state machine must know of federations and of one-time keys' dates |
| proposed rounds take prekeys from the board, as a chair's do | no round's id is known before the board runs, so founding takes two approvals |
| **every proposal goes through the exchange, and `approve` posts it** | a second way for a file to reach a node |

The third keeps one code path for registers, rounds and series. `approve` writes the organiser's `Propose`, the text and the server's `Approve` into the register's folder, and the node posts them when it can.
So approving works while the node is down, as before. A correction carries the `Propose` of each round that it follows, since one of those may have reached no node, and the board takes them in order.

## A register's own one-time key

A node may begin a board with an empty journal only if it knows that it has never voted there. The proof is an unused one-time key in the proposal. Sharing the first round's key looked cheaper. But a node that hears of a correction first
would run the board with that key unspent, and the first round's late arrival would then vouch for a journal that was lost since. So a founding takes a key of its own, and a node keeps sixteen in place of eight.

## Corrections

| the correction changes | before the letters | after |
|---|---|---|
| only what is the round's | it `follows` the last round, on the same register | the same |
| the roll, the issuers, their allowances, or times outside the term | a new register | refused, with the field's name |

The term is 366 days by default, so that almost no change of times needs a new register.

No board sees two registers. So a vote that moves must first be dead where it was, and two checks see to that:

1. `propose` withdraws the old round on its own board. At first it refused while the nodes were silent. That stopped harmless corrections. Then it waited for a board that was starting, and the federation's test still failed: it corrects 0.2 s after the approvals, before the nodes run the board. So the signed withdrawal also travels with the new proposal, and `approve` posts it. For this `Withdraw` takes an approved round until it opens. A thief of the organiser's key can therefore cancel an unopened round, in public, and the letters survive that.
2. `approve` asks the board of every other register on which it knows a proposal of the same vote. The first check alone is not enough: folders from before an earlier move know only the first register, where the vote is dead already.

The second rests on T + 1 unsigned answers, and on the organiser naming the vote truthfully. It guards against restored folders. An organiser who wants two results can always propose two votes, and the operators see both.

A mark for paper belongs to one round, so a correction makes a marked member's code good again. `propose` asks whether the old papers are void whenever the old round allows paper and shows any alteration.

## What got worse

- A round that has opened can be corrected only after an abort, even if it has no letters. Before, it was enough that it had no ballot.
- Removing a round no longer frees its ballots, which are on the register's board. The register is removed by its own id.
- A register that started and lost its vote to another runs idle until its operators remove it. One on which no round began stops when its rounds are retired.

## A series

A series is a `round.toml` with a `[series]` table, so the roll, the letters and the pages need no second path. The usual rule, that half of the least crowd is assumed known, reaches two fifths of the roll only at a least crowd of 80%.
So for a series `propose` sets `assumed_known` to two fifths, and keeps the crowd above it at a quarter of the lowest turnout t. That fits if 0.4 + t/4 ≤ t, so from 53⅓% on. Below that each vote is announced.
The price is slack: at 70% a vote needs 57.5% of the roll, where a single vote needs 35%.

The chair's commands keep no state. They read the vote under way from the board, so a spare machine can take over, and a call that is repeated after a lost answer is refused.
