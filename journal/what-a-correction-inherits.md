# What a correction inherits: withdrawals and marks for paper

2027-01-08. In force.

**The problem.** A correction is another round. Changes to the roll are the register's, and carried over. Two other facts were a round's, and did not:

- a candidate's withdrawal, so that candidate could be elected ([bug 480](bugs/bug-480-a-correction-undid-a-withdrawal.md));
- a mark for paper, so a member with a paper could also vote online ([bug 540](bugs/bug-540-paper-and-a-correction.md)).

Both were guarded in `propose`, by a comparison of names and by a warning. No check there can be right. The old round goes on taking withdrawals and marks while its correction waits, and `propose` must work while the nodes are down.
So both rules are now in the register's state machine, which orders those events.

## Withdrawals

| option | verdict |
|---|---|
| The board refuses the withdrawn name | "Anne Smith" for "Ann" passes. |
| The board carries the withdrawal over by its numbers | A correction that sorts the candidates withdraws somebody else. |
| The election must have one candidate fewer | It passes a correction that strikes the wrong one and respells the other. |
| A correction states how many withdrawals its author knew of | It ends the race, but says nothing of who is on the ballot. |
| No correction after a withdrawal | Safe, but an aborted election could not be held again. |
| **That election may list only the names that remain** | Chosen. Nothing has to recognise the person who withdrew. |

An election is known by its constituency and title. We first thought of asking only that some election has the remaining names. But a chair and a council with the same candidates then stand in for each other.
If the title has gone, every election with a new title is held to the list. So an election can be renamed or dropped, and other questions stay free.

A proposal that breaks the rule is void, either when its text is whole or when the withdrawal comes. We did not put the rule on the deciding approval, since a proposal would then seem to wait for ever.
The register's status shows the lists. `propose` applies the same function to give its refusal early, and `approve` applies it to a correction on a new register, once the old round is shown to have ended. The office's notes and its loose comparison of names are deleted.

**The price.** After a withdrawal, nobody can be added to that election, and no name in it can be mended. That takes a new vote, which keeps the letters.

## Marks

| option | verdict |
|---|---|
| The desk marks everybody again after the approval | It races with the opening, and rests on a command that somebody may forget. |
| The correction's manifest lists the marks | Each mark made while it waits would void it, and every ballot page would download the list. |
| No correction of a round with a mark, until it is aborted | The rerun has the same hole. |
| A mark becomes a change of the register | Every later vote's record would show who had paper in this one. |
| The new round repeats the signed mark | Its signature names the old round, a version and a slot. A reissue or a move since then makes it unfit. |
| **The register notes each mark as a fact, and the new round copies it before it opens** | Chosen. It uses the rule that a round opens only once it has caught up. |

An issuer's signature still names one round, and the desks have not changed. The copies go after the changes from before the approval, and before later ones, so a mark refuses a revocation just as it did in the old round.
A lower `paper` does not refuse them, or the round could never open. With `paper` at 0 nothing is inherited: no paper can be counted then, and the members would have no vote at all.

**The price.** Each mark takes 72 more bytes in the register's chain, and 38 in each correction. An inherited mark has no signature, so the reader of one record trusts the board's quorum for it. Such a quorum could keep a ballot out anyway.

## What was left

Bugs [611](bugs/bug-611-a-rerun-forgot-marks-and-withdrawals.md) and [550](bugs/bug-550-a-mark-lost-by-a-revocation.md) have since mended both of these.
A board knows only its own votes. One that is held again on a successor starts with no marks and no shortlists, and only `propose` speaks of them. A member who is revoked and added again between an abort and the rerun loses the mark, since nothing on the board links a slot of the roll to a pseudonym.

**Tests.** `core/tests/register/marks.rs`, `a_withdrawal_voids_each_correction_that_may_have_the_candidate`, and nine records of the corpus. On real nodes, the three tests with `brings_back_no_candidate` in their names have the three ways that bug 480's first fix missed, and a new register.
One test first played all three ways in a row. Its backup then took a one-time key that a later proposal had used, so the nodes refused it before any board saw it.
