# Mixing a track again

2027-01-05. In force. It closes the first hole under "Found and left" in [attack-review](attack-review.md).

## The problem

A shuffle is accepted once four servers have signed for holding it. If three of them lie and the fourth loses its disk before anyone has fetched
the blob, only the liar can compute it again. Mid-mix the round then stops; later it has a result that nobody can verify. Every ballot is still
safe on the board. The simulation shows all three moments (`cases/remix.rs`).

## What could mend it

| option | why not |
|---|---|
| More holders before a shuffle is accepted | Every round pays with a further transfer at each step, and one more lost disk breaks it again. |
| Have another server redo the lost step | The next server would shuffle one slot for a second input, and an attacker who holds the old blob sees two routes through one batch. |
| **A whole new mix of the track** | Chosen. It costs nothing until it is needed, and shows an attacker only what a second honest round would. |

## The decisions

**Batch numbers have 32 bits, and follow from the attempt.** Attempt a of a track takes its place in the a-th run of all the round's batch
numbers. With 16 bits, a few hundred tracks would have had room for about twenty remixes, which is a cap. Handing out the next free numbers was
the alternative; then one number could mean different tracks on the two sides of a fork.

**Consents are gathered off the board.** One statement for each server, as for an abort, would have needed no new gossip. But three liars could
then wake an ended board for ever, and lengthen the record.

**Consents lapse by clocks, and not by blocks.** A quiet board makes no blocks, so two outages a week apart can be one block apart. A block's own
time is checked by nobody after the seal. So each consent is dated by its signer, and the state machine demands that they lie within five minutes
of each other: half the wait, so the outages of the honest signers overlapped. Voters also refuse a set that is ten minutes old by their own clocks.

**A named blob is fetched last, and after five minutes first.** Always first, three liars could take a fifth of a 100 Mbit/s link by naming a
50 MB blob each every minute. Always last, a mix that fills the link for ten minutes would look like a loss, with no fault at all.

**The anonymity report adds up leaks.** The exact posterior over two attempts needs each output's batch in both, and the record lacks the first.
The assignments are independent, so the report subtracts the worst leak of each earlier attempt that may have been decrypted. That is an estimate to
first order, and no bound. An attempt counts from the moment that decryption is allowed, since shares need not reach the board.

**Blame outlives its evidence.** The input of a convicted shuffle may be the very blob that is lost. So a record names every blamed server, but
holds evidence only from the attempts that it covers; the rest stands on four signatures.

**Tallies that differ are in a node's status, and not in the result,** since the earlier tallies may be lost too, and a result must follow from its record.

## Wrong guesses

- I took the pool's test of a statement for right: it tried it on the final state, at that state's own height. A remix is not valid in the block of
  the result, and on a quiet board that block is the last. No remix would ever have been proposed.
- A node deleted every blob outside the record when it saw the round end. One that restarts in the middle of a remix sees that ending again as it
  replays its blocks, and would have deleted what it had just signed for. It now deletes only what it knows to be unrecorded.
- A follower stopped at the first ending, whose blob is the lost one. The corpus showed it. It now asks `/v1/records` as it downloads.

## What is left

- Liars who hold a lost blob can serve it in the tenth minute, and then do the same with the next. Each server names one blob, so six are settled in
  each wait, and a lost disk leaves a few dozen.
- Under `strict_secrecy` three servers can refuse to confirm the new attempt. The earlier result then stands unverifiable.
- A remix of the answers that cannot finish also holds up comments that are still being mixed.
- An aborted round is never remixed, so [its record holds no blob](bugs/bug-61-aborted-record.md).

## Many tracks at once

A server could have one blob pursued at a time, so that a liar could cause few downloads. With constituencies, one lost disk takes blobs of dozens of tracks, and
[each then waited its own ten minutes](checking-constituencies.md#findings): 22 remixes took 19 waits.

A server may now name one blob of each track, of 32 tracks at most, and 64 MiB in all unless it is one blob. `checker/play branches-remixed --seed 5150`, with a wait of 20 s, then had 30 remixes and a verified result after 40 s.
The limits keep the argument that T faults cause no remix: what all nine can name fits in the five urgent minutes on any link of 16 Mbit/s. So more tracks or larger blobs still take several waits.
An independent reading found that each invented name cost a search of the record, so a server's first false name now ends its list. No test reaches the two limits.
