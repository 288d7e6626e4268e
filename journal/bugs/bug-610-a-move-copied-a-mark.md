# Bug 610: one issuer of two copied a mark past its allowance

2027-01-09. In force.

**Found** by a tester of the guards. After an abort the first issuer added three members. The second filled each slot by a move from a marked one. In the rerun all three codes were void, though that issuer could mark only one member.

**Cause.** That of [bug 609](bug-609-an-addition-completed-a-move.md): a move could complete an addition. A mark follows either issuer's move.

**Fix.** The same rule. A newcomer has no origin, so a move cannot complete their addition.

Comparing origins alone left a detour. The issuer moves the marked slot to a spare one under another pseudonym, and from there to the newcomer's. The spare slot is never filled, so it is no origin, but the mark comes along.
So a move may leave an unfilled slot only under that slot's own pseudonym.

We first meant to copy a mark only once both issuers have moved. That changes what a stored rerun has inherited, and its board would no longer replay. A copy on a slot that is never filled is harmless, since no round inherits it.

**Tests.** `one_issuer_cannot_bring_a_mark_to_a_newcomer` has both ways. The tester's case is in `tests/cases`.

**Cost.** None beyond bug 609's.
