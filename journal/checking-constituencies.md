# Checking constituencies, outcomes, embargoes and paper

2027-01-05. In force. It adds to [checking-version-3](checking-version-3.md), and was done independently, from the documents and without reading the Rust.

The checker now works out the pool, the tracks, their batches and every declaration for itself, from the manifest and from what members sent.
[The promises](../docs/promises.md) list the new rules, and each has a doctored history that it must catch. To repeat the rounds:

    checker/play meetings federation --jobs 3 --parmix target/release/parmix --seed N
    checker/play branches-remixed --parmix target/release/parmix --seed N      # finding 1

## The runs

These are all the runs of these rounds that came to an end, and one that did not, apart from the small ones of the tests. They had three or eight cores of a 32-core host, which other work shared.
The last of the builds was the release build of `4e4907f`, and those marked * were debug builds. Times count from the cutoff, and include any embargo.
**No run gave a wrong answer, lost a receipted ballot, or decrypted anything early.**

| round | seed | load average | inputs, tracks | receipts: p99 | verified | verdict |
|---|---|---|---|---|---|---|
| `regions-and-crashes` | 640213 | 91–169 | 40,158, 16 | 0.94 s | 64 s | passed |
| `regions-and-liars` | 640213 | 211–905 | 30,181, 15 | 0.75 s | 43 s | passed |
| `regions-flooded` | 640213 | 712–906 | 2,909, 16 | 1.97 s | 41 s | void: the browsers were late |
| | again | 459–544 | 2,311, 14 | none | 51 s | void, and **27 ballots begun over 5 s before the cutoff missed it** |
| | again | 64–77 | 3,175, 16 | 1.05 s | 34 s | passed |
| `embargo-and-clocks` | 4101* | 57–79 | 4,016, 11 | 0.40 s | 50 s | passed |
| | 52817 | 84–130 | 7,924, 10 | 3.69 s | 73 s | receipts were late, at twice its size on three shared cores; finding 2 |
| | 640213 | 510–687 | 4,013, 10 | 0.34 s | 51 s | passed, but the mix outlasted the embargo |
| | again, as it is now | 439–483 | 4,017, 10 | 0.79 s | 67 s | passed |
| `killed-while-proving` | 52817 | 91–115 | 8,040, 4 | 0.73 s | 36 s | passed |
| | 640213 | 406–500 | 39,740, 4 | 3.84 s | 27 s | receipts were late |
| | again | 60–73 | 40,191, 4 | 0.24 s | 15 s | passed, with four shuffles begun again after a crash |
| `regions-remixed` | 4101* | 47–143 | 4,019, 22 | 0.31 s | 58 s | passed, with six remixes |
| | 771203, with the real wait | | 4,002 | | 22 minutes | finding 1; stopped by hand, so not judged |
| `remixed-under-embargo` | 640213 | 448–491 | 4,019, 16 | 0.36 s | 39 s | passed, with five remixes |
| an earlier form of `branches-remixed` | 5150 | 64–544 | 2,004, 72 | 1.01 s | 56 s | finding 1, and receipts were late |
| `many-branches` | 4101* | 91–130 | 2,994, 69 | 0.32 s | 52 s | passed |
| `no-pool-is-enough` | 4101* | 81–94 | 1,002, none | 0.36 s | 0.2 s | passed: aborted, with nothing mixed |
| `federation` | 640213 | | 6,158 commands, 21 faults | | | passed, with 79 marks for paper. A constituency with one input and 36 late ones was short |

The `mixtures` were played with seed 918406, two at a time and beside the checker's own tests. `quiet-losses`, `quiet-without-cause` and `rejoin-after-the-seal` passed.
`flooded-at-cutoff` was void, since its browsers were late, and was not played again. Two failed, and were played again alone with the same seed:

| round | beside the others | alone |
|---|---|---|
| `browsers-in-a-blackout` | void, since the browsers ran out of files; 253 ballots that were in time missed the cutoff | passed |
| `liars-and-lost-disks` | p99 was 7.8 s, and 61 ballots that were in time missed the cutoff, by up to 1.2 s | passed, with a p99 of 0.53 s |

So I put the late runs down to the host. That is an inference, and they do show what overload costs.

After `48a4497`, on a debug build and with seed 377190, `embargo-and-clocks`, `regions-remixed` and `many-branches` passed. The first two mixed their comments
during the embargo. `branches-remixed` again had one remix for each wait, and was stopped after four.

## Findings

1. **Tracks wait for their remixes in turn.** Three liars and one lost disk take blobs of many tracks at once, and the documents speak of one wait of ten minutes.
   With 13 constituencies and the real wait, four tracks were mixed again after 11 minutes, three after 21, and one after 31. The result was served after 12 minutes. A follower from
   before the cutoff had verified it after 22, and after 35 the nodes still lacked a blob of the record. With 40 constituencies and a wait of 20 s, there were 22 remixes in 19 waits, which would really be over three hours. There the follower had each blob
   before the loss, and was not delayed. Status listed one to three missing blobs at a time, so servers seem to name them in turn. The rule `one_lost_disk_costs_two_waits_at_most` came of this.
   It is [mended](remix.md#many-tracks-at-once).
2. **No comment was mixed during an embargo.** The servers rested for 18 s, and began the comments only after the answers were out. That is mended in `48a4497`. The new rule
   fails on the old run's record.
3. **The rehearsal's guide was wrong twice.** Its moment `decrypt` comes only when an embargo is over, and `timeline.jsonl` can have three lines for one shuffle. It now says both.

## My wrong guesses

- I timed the wrong clocks from `decrypt`, so they began as the embargo ended. Then I began them early, and the mix was so slow that it outlasted the embargo. Both runs
  tested nothing of it. A run in which no node is seen `embargoed` now fails.
- At first the short constituencies were always enough for a pool by themselves, so it never had to grow. One now falls far short.
- I guessed the field by which `issuer paper` says HAND OUT, and the rule passed without ever applying. The first history showed it.

## What no run here covers

- An output that leaves before its proof. The checker sees only offers, so it shows that a server which crashes in a shuffle offers one, and not that it sent only one output.
- Liars who offer a share or an output during an embargo, since no workload can ask for that. Their clocks were a month ahead.
- Late slots and paper with liars, or with more than 400 members. Only `federation` has them.
- Totals from paper or a meeting, the report, and the audit page.

## After the last fixes

At `b7b13ce`, on an otherwise idle 32-core host, 15 rounds were played once with new seeds, and all passed. Seed 317561 had `meetings`, `federation`, and `crashes-and-liars --apart` with 100,000 submissions.
Seed 317562 had `flooded-at-cutoff`, `browsers-in-a-blackout`, `liars-and-lost-disks` and `rejoin-after-the-seal`. No ballot that was sent more than 151 ms before the cutoff missed it.
