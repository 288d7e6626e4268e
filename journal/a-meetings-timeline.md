# A meeting's wait was its four proofs, one after another

2027-01-08. In force. It follows the last section of [many-small-batches](many-small-batches.md#a-meeting).

## The problem

A meeting of 15,000 was verified 2.7 s after the cutoff, and 5.3 s with nodes 40 ms apart. The aims are 1.2 and 2.5 s. **Both are still missed,** at 1.45 and 3.9 s.

We had guessed at ticks and extra round trips. A rehearsal's `timeline.jsonl` showed next to none: with no delay, an offer was final and being checked 20 ms after it was made.
But each of the four proofs took 320 to 380 ms on a host with 32 threads, as long as on two. A proof of 15,000 rows has one chunk and two columns, so it made two tasks. Meanwhile the rest of the committee stood idle.

## What each change gains

An idle 32-core EPYC without IFMA, release builds without LTO, three runs of each build in turn, and the busiest server cut off. [All runs](../bench/results/a-meetings-timeline.csv).
To keep runs short, the ballots came from the library's client in a window of 3 s, so these figures cannot be set beside those with browsers. In far rounds each server has two hardware threads.

    parmix-lab workload vote --meeting --window-s 3 --closing-s 2 --faults cut-busiest --seed 1    # then set "clients" to "library" in round.json
    # far: add --node-round-trip-ms 40 --server-cores 2,2,2,2,2,2,2,2,2

| from the cutoff until verified, s | no delay | 40 ms |
|---|---|---|
| before | 2.46, 2.58, 2.69 | 4.24, 4.56, 4.58 |
| with the first three changes below | 1.41, 1.45, 1.52 | 4.01, 4.13, 4.24; on another host 4.22, 4.30, 4.48 |
| with all, on that other host | not run | 3.83, 3.92, 3.92 |

With browsers and mirrors, two rounds of a series took 1.4 s each. The first three changes were in one build, so each one's gain is read from the timelines.

| change | its part of the timeline, before and after |
|---|---|
| Each pair of Toom–Cook nodes is a task, and short sums are cut for four threads | a proof on 32 threads: 320 to 380 ms, and 135 to 185 |
| The next server shuffles from the early output, while that is being proved | the second shuffle begins 380 to 420 ms after the first, and now 55 to 65 |
| The checkers decode the input and the early output meanwhile | a check, together with the shorter sums: 55 to 125 ms, and 40 to 70 |
| Up to 2 MiB are asked for at once | the first output's way to the next server, at 40 ms: 340 to 380 ms, and 125 to 130 |
| A combiner takes its four shares side by side | nothing on two threads; not timed on more |

Requests are sized by the rate that the link has shown. A batch of 1 MB was over before it had shown any, so it came in five round trips or more.
One request that takes over 300 ms ends such bursts, since the link may be thin. The lab's delay has no slow start, so **real TCP will gain less** on new connections.

## Why working ahead is safe

A shuffle that is made ahead stays in memory. It is released only if its input is the very blob that the board accepts, as before. The job now names that blob, and no longer an offer.

An early output is not signed, so a liar can announce junk and make the next server shuffle it in vain, once for each step that it is called to. So servers act on one only if there are so few batches that
nobody need sit on two committees. The junk then fills idle time, and can delay a true shuffle by one job.

## What is left

A far round of 3.9 s: 0.25 s for the seal and the coin, 2.35 for four steps, 0.45 for shares, 0.4 for combining, 0.3 for vouches, and 0.15 for the auditor.
The floor of 28 round trips is 1.1 s. About 2 s are arithmetic on two slow threads, so more cores would gain more than fewer round trips. We did not run four cores a server, which the target allows.

Not built:

- **Checking an offer before it is final.** An offer takes 105 ms to become final, and its proof needs at least 60 to arrive. That is 0.2 s in all, for a check that must cope with an author who signs two.
- **Releasing an output before its input is accepted,** which would let all four proofs run together. It breaks the one-shuffle rule.

## A series' receipts

They take 2.4 to 2.6 s at p99, and a single round's 0.93. That figure runs from when the member wants to cast. Counted from when the page has T + 1 answers about the opening, and by that moment, one round gave:

| seconds after the opening | 0 to 1 | 1 to 2 | 2 to 3 | 3 to 18 | from 18, with the cut |
|---|---|---|---|---|---|
| p99, ms | 1,608 | 1,190 | 812 | 620 to 650 | 942 |

So the cause is the first three seconds. In a series, the lab starts every browser that is due in the first ten seconds at the opening itself, and each makes four new connections from one address.
The host is then 80% busy, every server logs a flood and drops connections, and a page that is dropped waits a second. In a single round the same browsers arrive over the ten seconds before.

Real pages stay open between votes, wait for the news on kept connections, and get credit for it. The lab did not play that [until later](stand-ins-from-the-far-side.md). **We changed nothing,** and the target is unproved for such pages and missed for a room that
wakes its phones at the chair's word. A larger budget for an address that has brought no ballot would also be a flood's.
