# Hundreds of tracks

2027-01-05. In force, but [many-small-batches](many-small-batches.md) replaces the survey. [constituencies](constituencies.md) has the rules that make these tracks. This widens [one-scheduler](one-scheduler.md).

## The problem

Servers worked on one track at a time. With constituencies that would not even end, since no track of questions may be decrypted until all are mixed. The aims were that 13
uneven regions, each with a local question, take at most 1.6 times as long as none, and that 200 work.

## One set of batches

An earlier attempt at [two tracks side by side](tracks-side-by-side.md) gave each track a scheduler. With 400 tracks each would have learned its timeouts from one batch, and none would
have known that a server was busy with another's. So one scheduler takes all tracks of questions as a *group*, and sees their batches as one set. Each track still waits only for
its own batches between the phases.

- **Where a batch begins.** It was its number modulo the servers. Now the heaviest batch goes first, each to the server with the least so far. Equal batches land where they did.
- **Timeouts** are learned only from batches at least half as heavy as the heaviest. Learned from all, they are the small batches' times, and the large one is taken over although its
  server is sound: `many_small_batches_do_not_make_a_large_one_look_late` fails without the rule.
- **A spot check** of offers made out of turn is one for each server and step in the whole group. One in each track would let a liar cause 400.
- **Shuffles in advance** are limited to the three that the worker keeps. A server with 45 batches would otherwise make them only to drop them.

## What 13 constituencies cost

[The benchmarks](../docs/benchmarks.md#constituencies) have the times: 1.33 to 1.56 times as long with comments, but 1.87 in one turn on a disturbed host, and 2.25 without comments. In the two quiet turns
the regions added 270 to 340 s of CPU, whatever the comments. The common answers alone take 257 s, so nearly all of that is the second mix of 200,000 rows, and the division costs from a twentieth to a third more on top of it.
No batch was shuffled twice. So scheduling cannot mend the miss. Carrying a region's local answers in the same row as its common ones would save most of it, but would let a rare local answer give away the common ones,
and cannot serve a pool. We did not build that.

We did not time the old scheduler against the new on an undivided round. There it has one track in each group, and begins each batch where it did.

## What 200 constituencies cost

The first round with 200 was right, and took 198 s. It had only 10,000 ballots, with eleven nodes on four cores of a busy host. The nodes used 716 s of CPU, and the threads that shuffle
and check had 5% of the profile. We had expected the syncs of 400 batches' blobs to be the cost, and they were not. The cost was code that looked at every offer, which was harmless with 18 batches:

| what looked at everything | how often | now |
|---|---|---|
| the mixer's poll: the scheduler, the blobs to fetch, the blobs owed | after every job, download and block | 25 ms apart for each full 100 batches; the polls between go by the last survey |
| the offers kept as evidence, each compared with the board | every tick | one that is on the board is not looked at again |
| the log of accepted offers | every block | only in tracks that the block changed |
| a request for a blob, which first listed every blob with its holders | every request | only the blob that is found |

The same round then took 98 s and 335 s of CPU, in a debug build, with nothing above 5% of the profile. Each figure is of one run. Below 100 batches the mixer is polled as before.

**200,000 ballots in 200 constituencies,** with comments apart, were verified 272 s after the cutoff, with every promise held and 0 shuffles made twice. That is one run of `5f7c69b`, with all eleven nodes and the
auditor on four cores of a very busy host with IFMA. The nodes used 774 s of CPU, and the largest held 581 MiB. A run on the 32-core host was cut off by its time limit before it ended, so we have no ratio for 200.

## Comments during an embargo

Servers worked on the first group that was not published. Under an embargo that stays the questions, so no comment was shuffled until it ended. An independent check found that. They now go on to the
comments once the questions have had their last shuffle, and come back when the embargo ends.
