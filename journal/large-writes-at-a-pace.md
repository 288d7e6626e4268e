# Large writes at a pace

2027-01-10. In force. It mends [bug 1368](bugs/bug-1368-early-work-on-slow-disks.md), and follows [two-syncs-a-view](two-syncs-a-view.md).

## The problem

At 8,000 ballots a second on disks of 500 operations and 60 MiB a second, receipts had a p99 of 0.55 s, and of 1.4 s during the early work. With quick disks it is 0.25 s, and the target is 0.7 s.

## The disk, and a model of it

A probe on one such machine showed how the cap works. It lets a tenth of a second's allowance through at once, and then stalls every caller until the next tenth.

| a sync of 4 KiB | typical | mean |
|---|---|---|
| that makes its file longer, back to back | 1.2 ms | 18 ms, or 9 operations |
| that overwrites, back to back | 0.3 ms | 4 ms, or 2 operations |
| beside a writer that syncs 16 MiB at once | 251 ms | 212 ms |
| beside one that sends pieces of 256 KiB to 4 MiB with no pause | | 57 to 61 ms |

So small pieces are not enough. Bulk must also leave some of the allowance unspent.

[The model](patches/rented-disk-model.patch) is a preloaded library that gives each node such a disk, with shared commits of the file system's journal and the kernel's own write-back.
The round has four servers and a witness 40 ms apart, and 560,000 ballots with full comments apart in 70 s. The early seal comes 30 s before the close. Every node stores every block, so intake costs a disk what it does with nine servers. The early work costs it less.
All ran on seven cores of a host with a load of about 200, in the development profile, and **each row is one run.**

## What one server asked of its disk, before

| each second, before the early seal | syncs | operations, by the probe | MiB | the longest sync |
|---|---|---|---|---|
| blocks, and proofs of finality | 22 | 200 | 2.9 | 171 ms |
| votes | 39 | 80 | 0.6 | 349 ms |
| checkpoints of the inputs | 0.6 | 7 | 1.9 | 400 ms |
| a folder that was synced whenever someone asked if there is a journal | 0.9 | 8 | 0 | |

A block took two syncs of the blocks' file and 3.5 of the votes, which is 25 operations, for 270 KiB. So the board alone used over half of the operations.
A checkpoint came every 16 s, and sent 30 MB at once. The early work added 16 syncs and 3.4 MiB a second of blobs, in bursts. Each blob cost two commits, and a batch's last shuffle in phase one is a blob for each batch.

## What was built

- **A pace.** While any round takes ballots, `system/bulk.rs` hands large files to the disk in pieces of 512 KiB, one at a time. A piece that takes 40 ms doubles the pause between pieces, from 8 ms up to 64, and the pause halves every 4 s. A quick disk never has one, and after the seal nothing is paced.
- **Write-behind.** Every 2 s the inputs, their sorted copies and the hints go the same way. So neither a checkpoint nor the kernel finds much to write.
- **Shared syncs.** Blobs that are stored together sync their folder once, and the question about the journal syncs nothing.

What is synced, and what waits for it, is unchanged.

| receipts: typical; p99 | before the early seal | from it on | the disk's use before it | close to result |
|---|---|---|---|---|
| before | 225; 739 ms | 312; 945 ms | 67% | 29.3 s |
| the pace and write-behind | 227; 323 ms | 290; 443 ms | 67% | 31.3 s |
| the same again | 183; 252 ms | 252; **953** ms | 73% | 28.0 s |
| and room for the proof, which was taken out again | 181; 246 ms | 218; 359 ms | 57% | 24.2 s |

The 953 ms came from one spell of a second or two. No sync of any node took over 120 ms in it, and the disks were less busy than usual, so we blame the host. The first twenty seconds of that early work had 346 and 390 ms.
The builds also differ by others' changes to the mix, so the last column shows only that the pace costs little at this size. We did not part the pace from the write-behind.

## Room for the proof, which was taken out

A write of 64 KiB or more to the blocks' file was followed by 8 KiB of zeros. The proof of finality then overwrote those, and cost 2 operations for 9, which is the last row above.
But a start cuts the zeros off, and the sweep of damaged files demands that the blocks' file only ever grows. We had thought that no small vote writes 64 KiB at once, and a node that fetches its history does.
No block was lost. Still, that rule is worth more than a seventh of the operations, and the target is met without them. [The patch](patches/room-for-the-proof.patch) is kept. **So a block costs the operations that it did.**

## Wrong guesses, and what we did not build

- **We first modelled a disk on which every sync takes its full 18 ms.** It gave 0.52 s as the typical receipt, where the real machines had 0.2. We had nearly begun to merge the proof's sync with the next block's, which would gain only on such a disk. We did not play the new code on that model.
- **We took the early work for the cause.** Half of it was the checkpoints, which is why p99 was 0.55 s before any early work.
- **A fixed rate** would be simpler, but would slow the early work on quick disks.
- **Bulk that waits while the board syncs** would starve on a disk whose syncs are slow but cheap, and spares no allowance.
- **Zeros ahead of whole blocks** would make their syncs cheap too, and double their bytes.

## On the real disks

One pair of runs had nine servers and 1.2 million ballots, and still had the room for the proof. In the early work p99 fell from 617 ms on 0.6.0 to 442.
**In the first 15 s from the opening it rose from 736 ms to 1,233,** which the model never showed. For the first two seconds, five servers' disks were busy over 90% of the time, against two on 0.6.0. In both runs, two servers lost over half of their cores to their hosts at times.
We did not find the cause. We suspect the first checkpoints: their gaps double from 1,024 inputs, so at this rate six come within four seconds, and each makes about nine syncs. The pace may keep them from sharing commits. A least time between checkpoints is the first thing to try.

## What stands in the way

**The mix writes no less than before.** After the seal the modelled disk is 97% busy. It is short of operations: each second has 36 syncs and 19 MiB for blobs, 5 syncs for released shuffles and 30 for the board.
Each fetched blob is a file with two commits of its own. A file for each offer would need a new layout of the folder, which mirrors and readers share.
Hints and sorted copies are never synced, and reach the disk only in a mix of over half a minute. We left them, since they save more CPU than they cost on most disks.
