# What keeps four targets out of reach

2027-01-08. In force. It follows [review-of-small-batches](review-of-small-batches.md#where-400-constituencies-spend-their-time). **All four are still missed.**

## 400 constituencies, six times as fast as 0.3.0

A profile of 60,000 ballots in 200 constituencies from the cutoff on, in a release build with IFMA, on five cores of a crowded host. What goes with time weighs more there than on idle cores.

| | of the CPU | now |
|---|---|---|
| the threads that shuffle, check and decrypt | 33% | Batches under 512 rows keep their square roots too. Commitments to one or two values use tables. |
| planning: looking for lost blobs | 3.8% | once a second, and not at every poll |
| planning: the rest | 4.7% | It pauses 15 times its CPU, where it paused 4 times its wall time. |
| the lab's polling of the status, on both sides | 7% | The nodes take turns when a status is long. |
| looking for stray offers | 0.7% | Those that are on the board are passed over. |
| hearing statements, of which half is signatures | 3.1% | |
| writing blobs, with their syncs | 3% | |
| the board | 11% | |

**We have no timing of these changes.** The one pair of runs that we made was void: the host was so crowded that the lab could not send its ballots. In that run planning still took 13%, since a pause of
at most 100 ms is too short for a server that gets a small part of one core.

They cannot reach the target. The round of 43 s used 1,438 s of CPU, so all 32 threads were busy. The target of 18 s allows 580 s, and 200,000 ballots cost about 840 at the rate of the undivided round of 500,000.
Only work before the cutoff could close that gap, and a constituency's track has no early seal, since its pool depends on the real one.

So we did not build a scheduler that looks only at changed tracks, nor shared files and requests for small blobs. Each would save 3 to 5%.

## 500,000 ballots, 2.5 times as fast, with 30% less CPU

By [the unit costs](tuning-the-arithmetic.md#the-roofline), each phase is 40% of the arithmetic and decryption 20%. The early seal moves 88% of phase one, which leaves 65% for after the cutoff, or 1.54 times as fast.
We measured 1.65. **So the schedule delivers what it can, and 2.5 needs less arithmetic or more of it early.** The two designs that give that are kept out of the defaults, for their anonymity and for their unpublished proof.

What remains with today's formats, by count: sending square roots with a batch, about 14% of the arithmetic for twice the bytes; and four ideas of 2 to 5% each, [listed before](tuning-the-arithmetic.md#not-built). We built none.

We also worked through giving each batch another order of stand-ins, since three dead neighbours leave four servers with 7 seats in 9 and two with 4. Orders drawn at random still give the busiest 6.9, because the
other two already sit on the committees that need help. An even 6 takes new routes in mid-phase, and so agreement on who has failed. (That was wrong: [a fixed order does it](stand-ins-from-the-far-side.md).)

The prover of two blocks no longer computes the diagonal that it does not send, so no `−ρ·Y` is left to wipe.

## 4 ms of CPU a ballot, at 111 browsers a second

4,440 browsers in 40 s took 12 ms a ballot on that crowded host. The public port alone took 4.1 ms, since a member now makes 5.4 TLS connections, where 0.3.0's made 2.05: a page asks T + 1 servers for the opening.
Checking relayed ballots was 7% of all, and switching and waking threads over 12%. No function of ours had 2% by itself. The target needs fewer connections first. We changed nothing.

## A waiting register, under 0.2% of a core

By the code, its node sends and gets ten pings and four heartbeats a second, each at a moment of its own. Sending a second's pings together should save most of those wake-ups. It is not built.
The ignored test gave 0.025% in one run, which we do not believe: it subtracts a first reading that is taken while a new node still asks its peers for news ten times as often.
