# Dishonest servers

2027-01-04. In force.

## Where the lies live

`parmix serve` must hold no dishonest code, and a liar written from scratch would spend its effort on being a node. So
`parmix-liar` is the real node with a `Liar` in its joints: the worker, the board's app and outlet, and the two HTTP routers.
A `Liar` has no I/O, so the simulation runs the very same lies.

A liar that waits for its turn is a weak test, because the schedule is only policy. Ours offer as soon as a task is due, try
slots that are barred to them, and vouch for each other unseen. Where a lie has two forms, odd servers tell the second: a
dropped ciphertext as a short blob or with its place filled, a bad deal to one victim or to all. We added two lies of our own.
`forge` proposes blocks with false dates and forged statements. `ration` serves one honest server only, which with two
accomplices gets a shuffle accepted with a single honest holder.

## Two provable lies went unnamed

Writing `false-attest` and `false-accuse` showed that the state machine blamed only authors. Two accomplices could vouch for a
false shuffle, or accuse every true one, round after round, and the record named neither. Yet the proof was there for nothing:
an accused offer and an accepted one both have their blobs in the record, and `parmix verify` checks both. So settling an offer
now also blames whoever signed the opposite, as `false-vouch` or `false-accusation`.

Vouchers of an accused *output* are spared. An honest server endorses any output whose claim matches its plaintexts, since
that is how a false one is found out.

The new rule then spoiled one of our own rehearsals: a liar that was to drop a ciphertext at step 4 vouched for an accomplice
at step 2, was named, and never told its own lie. Each test checks that its lies were told, which is how we knew. A liar now
keeps its cover while it has a lie still to tell.

## What stays unnamed

- Silence, withholding, censoring and a shuffle that permutes nothing leave no evidence.
- A false refusal of a submission that is then receipted, and two blocks in one view, are signed, but nobody brings them to
  the board.
- Two offers, if the second reaches honest nodes so late that no honest leader has it before the last block.
- A false offer that never reaches the board, whose blobs are withheld, or whose accusations are still short of T+1 when the round
  ends. [Late lies](late-lies.md) has the reasons.

### A gang's false tallies

The test of every lie first demanded that all who offer a false tally be named, failed, and was loosened to "at least one" on the
guess that the round ends first. Traced independently, the guess was half the story. A false tally can be offered only with the last
shares in, about a second before the end. The liar's accomplices are among those called to check it, and they keep silent until they are
late. In the failing run the offer had three accusers of the four that it needed. Over six seeds, a lone liar was named in all 12 runs,
and a gang of three was named in full in 15 of 24.

We tried to keep the strict demand by pausing an honest combiner, so that the round would last longer. It did not last long enough, and we
wrongly concluded that naming all would mean making the result wait. The fault was in the schedule, which called just enough checkers.
Once an output has one accuser, it now calls T more, so that T+1 of them are honest. All 36 runs then named every liar, and the
strict demand is back in the test. It is still a race with the honest output, and nothing waits for it. A false accusation costs three more checks
of an output, which are the cheapest kind.
