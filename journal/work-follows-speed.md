# Work follows speed

2027-01-08. In force. It replaces the fixed ring of [closed-committees](closed-committees.md), and the stand-ins for the second phase in [takeover](takeover.md).

## The problem

The ring gave every server four seats in nine batches. Servers of 4, 4, 2, 2, 2, 1, 1, 1 and 1 cores took 1.8 times as long as nine of 2. The aim was 1.15.

## How nodes agree on the speeds

| option | outcome |
|---|---|
| Each node times the others' deliveries | Not built. Nodes would differ, and a batch on whose route they differ waits for a timeout. A meeting has nothing to time before its only batch. |
| A speed in each heartbeat | Not built. A liar could tell each node another speed, and so make honest nodes disagree on every route. |
| A `Speed` statement on the board | Chosen. It costs nine small entries, one closing period before each seal. Whoever posts none gets no seat, so nodes also agree on who is dead. |

A server shuffles 64 KiB of zeros eight times, and multiplies the best rate by its cores. It counts its thread's own time, since intake has the cores then. So it does not see a neighbour that
steals them. Its link counts only once a download has proved it thin, which takes early work. That path has had no test on a thin link.

## The plan

`core/scheduler/routes.rs` begins with the ring, and exchanges one seat at a time to lower a sum of squared times. Equal servers keep the ring. Simulated seconds, the mean of four seeds:

| batches | even | uneven, in a ring | uneven, by speed |
|---|---|---|---|
| 9 | 25.7 | 44.3 | 29.4, or 1.15 times |
| 18 | 41.3 | 80.8 | 43.6, or 1.05 times |

- **Seats in proportion were not enough.** The first plan had exactly 8, 8, 4, 4, 4, 2, 2, 2 and 2, and took 1.28 times as long, since one batch met three slow servers. Now a batch's own time
  weighs much in the first passes, and less in later ones.
- **The constants are rough.** Sixteen pairs of weights, on three orders of the same nine machines, gave 28.5 to 32.9 s. We took the pair with nearly the best mean, so the row for nine batches flatters it.
  The simulator also gives checks and shuffles cores of their own, which favours fast servers.
- **Three servers that are dead at the close** cost 37.1 s against 25.8, and each of the others shuffles twelve times.

## Liars

No server counts as more than twice as fast as the (T+1)th fastest. That was not enough: three who boasted and never delivered added 7.4 s to what they cost without boasting, since a batch waited for
each in turn. We guessed that they stood in for each other, and changing that gained nothing. Now the first timeout of a server that has claimed to be fast demotes it in both queues.

| three neighbours are slower by | 2 | 3 | 5 | 500 |
|---|---|---|---|---|
| and claim the usual speed | 42.0 | 42.0 | 40.2 | 40.4 |
| and claim 500 times that | 40.2 | 37.9 | 43.5 | 38.6 |

## Comments in spare time

After an early seal, phase one has only a few late batches. So comments that were begun early go on beside the answers, at the lowest priority and with no timeouts.
[the-slowest-server](the-slowest-server.md) found that useless while every server had batches of the answers.

## Real processes

`bench/waits.py uneven --pace 0.3`: 100,000 ballots on an idle 32-core EPYC without IFMA. Seconds from the cutoff until verified. **Each figure is one run,** with a seed of its own.

| | even | uneven |
|---|---|---|
| before, `8e482c8c` | 30.6 | cut off by our time limit |
| now | 22.6 | 27.0, or 1.19 times |

The aim of 1.15 is missed. The gain on even servers should be the spare time's, but it was not measured apart from [many-small-batches](many-small-batches.md). We did not measure whether the answers now come later.
