# Many small batches, and a meeting's one

2027-01-08. In force, and [bug 913](bugs/bug-913-a-queue-is-no-lateness.md) takes its next step. It replaces the mixer's survey in [hundreds-of-tracks](hundreds-of-tracks.md). [A meeting's timeline](a-meetings-timeline.md) follows its last section.

## The problem

200,000 ballots in 400 constituencies took eleven times as long as undivided. The aim was to be six times as fast as 0.3.0. With two phases for each of the 800 tracks, a server wrote
over 8,000 blobs and 1,440 entries of its journal, each with two syncs. In ten seconds of one server's profile, the threads that shuffle and check had 13%.

| what we found | now |
|---|---|
| The mixer and the downloader decided everything afresh after each event | Each pauses four times as long as its last pass took, and then serves all events together. The survey and its fixed pauses are gone. |
| One job at a time, three jobs to a shuffle, and one lock round all syncs of the journal | A small batch's shuffle is one job on one thread, beside up to 15 others. Each batch still has its own entries, synced before anything leaves. |
| A message for each statement, into a queue of 64 | Up to 64 statements share a message. A repeated one's signature is not checked again. |
| A draft of 800 tracks for each waiting statement at each block | A draft that a refusal leaves unchanged serves again. |
| Each request for a blob of the record scanned all accepted offers | An index, which follows the tracks that change. |
| An auditor judged all checks again after each one, and synced its files in turn | It waits until it has enough checks, and syncs on all cores. |

## Result

`bench/waits.py constituencies --pace 0.3` on an idle 32-core EPYC without IFMA. **Each row is one run,** and the changes were not measured one by one. Both rows have one phase for a lone batch.

| | cutoff to verified, s | nodes' CPU, s | auditor's CPU, s |
|---|---|---|---|
| before, `8e482c8c` | 71.7 | 1,622 | 182 |
| now | 43.9 | 1,274 | 164 |

That is 1.6 times. We did not run 0.3.0 on that machine, but one phase can at most double it, so **the aim is missed.** What is left is spread thin. In one server's profile, before the index,
planning had 16%, writing files 7%, hearing statements 4%, and the node's health 3%. Those are lower bounds, since deep stacks were cut off. The next step is a scheduler that looks only at the tracks that a block has changed.

## Not built

- **One signature for many statements.** Checking signatures was 2.6% of that profile. It would take two new statements, and a second way to expose a liar, in every verifier.
- **Small blobs in one file or one request.** Syncs were 6%.

## A meeting

A statement takes half a round trip to the leader, and a block one and a half. A lone batch needs 13 blocks in a row: the seal, the coin, an offer and its vouches for each of four steps, the shares, the output
and its vouches. With the auditor that is 28 round trips, or 1.1 s at 40 ms, before any arithmetic.

A peer's offer or early output now wakes the mixer, which used to find it within 50 ms. **That gained nothing measurable.** 15,000 ballots on two-core servers 40 ms apart took 4.25 s before and 4.37 s after,
on the machine above. With no delay it was 2.4 s before, and 4.1 s in a run in which the host withheld 76 s of CPU. The aims are 2.5 and 1.2 s.

A timeline on a busy host with IFMA shows why. A step takes about 540 ms, of which 290 are the shuffle, and the next server begins only once that offer is final. Beginning from the early output would
hide the proof, and we expect 100 to 200 ms a step from it. It was not built.
