# Checking the promises of version 3

2027-01-05. In force. It adds to [checking-the-promises](checking-the-promises.md), and was done independently, from the documents and without reading the Rust.

Each new part of version 3 had been played alone. The rounds in `checker/promises/mixtures.py` set them against each other. To repeat them:

    checker/play mixtures --parmix target/release/parmix --seed N      # about eight minutes on nine cores
    checker/play remix --parmix target/release/parmix --seed N --submissions 20000

## The runs

All used the release build of `9e63eea`, nine servers and two witnesses, on a 32-core host whose load average was 34 to 163. These are all the runs that were judged.
Times count from the final cutoff. No generator was void.

| round | seed | cores | inputs | receipts: p99, slowest | seal, verified | verdict |
|---|---|---|---|---|---|---|
| `browsers-in-a-blackout` | 686133 | 6 | 2,614 | 24 s, 36 s | 6.1 s, 9.1 s | passed |
| | 883039 | 9 | 2,622 | 27 s, 37 s | 6.1 s, 8.6 s | passed |
| `flooded-at-cutoff` | 810471 | 6 | 3,211 | 1.05 s, 1.23 s | 1.2 s, 7.5 s | finding 2 |
| | 608472 | 9 | 3,200 | 1.02 s, 1.28 s | 1.2 s, 6.4 s | finding 2 |
| `quiet-losses` | 310844 | 3 | 523 | 0.40 s, 0.44 s | 1.1 s, 4.1 s | finding 1 |
| | 287804 | 9 | 524 | 0.36 s, 0.38 s | 1.1 s, 1.8 s | finding 1 |
| `quiet-without-cause` | 500664 | 9 | 5 | 0.54 s, 0.54 s | 0.0 s, 0.8 s | passed |
| `rejoin-after-the-seal` | 813514 | 3 | 8,038 | 1.62 s, 2.60 s | 1.1 s, 25.6 s | finding 3 |
| | 813514 again | 6 | 8,041 | 0.67 s, 0.80 s | 1.1 s, 13.7 s | passed |
| | 858529 | 9 | 8,024 | 0.57 s, 0.69 s | 1.1 s, 11.7 s | passed |
| `liars-and-lost-disks` | 293809 | 6 | 50,056 | 0.48 s, 0.67 s | 0.2 s, 20.9 s | passed |
| | 679391 | 9 | 50,248 | 0.47 s, 0.70 s | 0.1 s, 18.1 s | passed |
| `remix` | 310571 | 3 | 20,087 | 0.35 s, 0.49 s | 0.2 s, 700.5 s | passed |

## What held

Promises 1 to 9, as far as [the checker's rules](../docs/promises.md) reach, in every run. Every client had an answer, every receipt was in the record, and every result was exact.

- **Floods.** With a hoarder, a paused server and a restored one under all four floods, the earliest ballot to miss the cutoff was begun 185 ms before it. The promise allows 5 s.
- **The automatic extension.** After all eleven nodes died over the cutoff, two with lost disks and one lying, the cutoff moved by the whole minute that was allowed.
  A blackout before the last minute, an idle board and three liars did not move it.
- **The quiet board.** Three nodes that lost disks while nobody voted were ready about a second after they started. With three others then gone, their votes gave lone ballots their receipts.
- **Rejoining after the seal, and voting without blobs.** With three servers silent, the board needed the restored server's vote, and the round ended.
- **The remix.** By the logs, it came 660 s after the loss, with the consent of five honest servers. The restored server named blobs that it lacked.
  The result came 10 s later. Two liars who called for remixes beside one lost disk got none, though those rounds ended long before ten minutes had passed.

## What did not

1. **A node that wakes from a pause says that it is ready.** After 39 s it gave `ready` and 200 for `/readyz` at its old height, in a round that had ended, while the same status
   said that it waited for all ten peers. The operator's guide says that ready means caught up. Asked every 20 ms after pauses of 15 to 25 s, three nodes of three said so
   for the half second that they took to catch up. No ballot is at risk. On a quiet board an old block no longer shows that a node is behind.
2. **Browsers missed 1 s for 99% of receipts, with one liar.** Members who began at a server that hoards waited 912 ms at the median, and the others 250 ms. That is the page's own wait before
   it asks more servers. The checker held browsers to the bound of the library's client. The target for browsers with faults has been 1.5 s since before they were built, and
   [the benchmarks](../docs/benchmarks.md#members-with-browsers) say so. **The rule was loosened to that after these runs failed it,** only for browsers and only if a node fails or lies.
   Both records then passed, without being played again. The 2 s for the slowest receipt stays.
3. **Three cores did not carry 1,400 ballots a second with three neighbours silent.** They also ran the `remix` round, on a host with a load of 140. Most slow receipts were of the opening rush.
   I suspected that three silent leaders in a row hold up a board that has just woken. The same seed on six cores had no receipt over 0.81 s, so I put it down to the host. That is an inference.

After the blackout, in which the eighth node was back after 13 s, the slowest receipt took 37 s. That breaks no promise, and fits the page's pauses of up to 16 s and requests of 15 s.

## What no run here covers

- The first half of promise 9, ten times the capacity. Floods from members' own addresses, and the report of a larger flood.
- Anything at full size, on thin links or with real power cuts. The rounds of 200,000 and `federation` were not played on version 3 here.
- A remix after the result, of comments, or with `strict_secrecy`; and liars who draw one out, or who try to fork the board while a node rejoins.
- More than one rung of the extension's ladder, and an extension that a flood sets off.
- The real page: the browsers here are the rehearsal's model of it.

No rule checks the ten minutes before a remix, that an idle board makes no blocks, or that a node which lacks blobs names one.

## Mended since

- **Ready after a pause.** A node's steady clock leaves out pauses, so its last word from a quorum looked fresh. It is now not ready for 5 s after standing still for
  longer than that. The first fix measured the pause with that same steady clock, and its test failed.
- **The bound for browsers** was checked independently. The old one was wrong for them, but the new one let one brief fault relax a whole round. It now applies only to
  receipts that overlap a fault.
- **A fork that rests.** The test of publishing a fork failed once in three runs. On a quiet board both sides can stop in the same view, and then neither ever gets a later
  certificate to stumble on. Heartbeats now name the last final block, and nodes that disagree show each other theirs (`board/rivals.rs`). The test is unchanged.
- **A follower that restarted for a remix while it was finishing its record** found the folder complete, and gave up. Finishing now comes after the last restart.
- **The test of a damaged index** could harm a page that a late copy of a ballot had just brought back into the cache, and then waited for ever for a node to notice. It now
  repeats the harm where that happened. Its assertions are the same, and it was checked independently.

## Repeated after those fixes

On the code of `0ea6aea`, six of the rounds passed with new seeds: `quiet-losses` 125536, `quiet-without-cause` 832948, `browsers-in-a-blackout` 432636,
`rejoin-after-the-seal` 749974, `flooded-at-cutoff` 309938 and `liars-and-lost-disks` 503430. So did `crashes-and-liars --apart`, with its usual size and seed.
