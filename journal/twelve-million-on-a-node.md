# Twelve million ballots on a node

2027-01-08. In force. [resuming-a-round](resuming-a-round.md) and [catching-up-at-the-links-rate](catching-up-at-the-links-rate.md) belong with it.

## The sums

A ballot of one point takes 201 bytes on the board and 64 in a shuffle. Every node holds 1.7 GB of roll, 2.6 of board, 2.2 of inputs and up to 0.5 of outputs: **7 GB**. The record's shuffles are 6.2 GB more.
Seats follow speed, and 100 Mbit/s feeds a little under two cores with IFMA.

| cores | servers | batches that it sits on | its own blobs, GB | receives in the mix, GB | disk, GB | with the record |
|---|---|---|---|---|---|---|
| 8 | 3 | 79% | 6.0 | 4.5 | 13.0 | 13.2 |
| 4 | 3 | 40% | 3.0 | 2.3 | 10.0 | 13.2 |
| 2 | 2 | 17% | 1.3 | 1.0 | 8.3 | 13.2 |
| 1 | 1 | 10% | 0.8 | 0.6 | 7.8 | 13.2 |

Each also receives 3 GB of ballots. Memory is the same for all: 160 MiB fixed, 384 for two jobs, 210 of indexes, 92 of assignments, and 2 to 17 bytes for each ranking that differs, before any cache.
The first run at this size took 2,130 s of CPU after the cutoff. On 41 cores that is 52 s, so **the floor from the close is 62 s**. That run took 105.

## The disk

| change | saves |
|---|---|
| the node's verifier compares the node's own files with the blocks, and keeps no second store | 2.7 GB, and a second cache of indexes |
| the indexes follow the turnout, and not the roll | 0.5 GB |
| sorted copies never hold more rows than the file | 0.7 GB, if early work is dropped |
| a node copies the record only if it has room, with a quarter to spare | 5.5 GB on the smallest |

We had kept the second store so that the verifier would take nothing on the ledger's word. It still takes nothing: each input must be in the files byte for byte, and both indexes must lead to it.

**The rule for retiring a key is unchanged.** A server without room is not one of the M − T. So if three large servers are lost and the three small ones have no room, the key stays until one side is mended, or is retired by hand.
Such a server still keeps all that it signed for, so every blob has its T + 1 holders, and a remix works as before. It does not verify the result that it serves.
We considered letting the slowest servers skip the copy whatever their disks. More copies are safer, and only the disk gives a reason against one.

The first version missed a way in: a node fetches any blob that a reader asks for, so one auditor would have filled the disk after all. A node without room now sends that reader on.

## Memory

On large machines that first run took 5.1 to 6.2 GiB a server, since the caches were at their largest and the allocator was left alone. By default they are now shared out of 2.6 GiB at most, less what has grown with the turnout.
At 12 million that leaves 790 MiB of roots and blobs where there were 1,152, and 224 of downloads where there were 1,024. A round that has grown by 256 MiB also restrains the allocator. The estimate is then 1.9 GiB.
`memory_mib` lifts the cap. **We have not measured this at full size,** nor what it costs in time.

## What grew faster than the job

Four servers and a witness shared four cores of a crowded host with IFMA. Each size ran once, so trust the counts more than the times. The last column is what `preflight` said.

| ballots | 120,000 | 1.2 million | foretold |
|---|---|---|---|
| CPU in the window, s | 58 | 503 | |
| CPU from the cutoff, s | 13 | 99 | 136 |
| CPU after the result, s | 12 | 172 | 140 |
| the auditor's CPU, s | 5.2 | 50 | |
| the largest node, MiB | 149 | 724 | at most 1,075 |
| a node's named files, bytes a ballot | 807 | 804 | 1,090, and 1 GiB to spare |
| its files; its syncs | 125; 3,217 | 148; 25,266 | |

Only the work after the result grew more than tenfold, and we have not traced why. The serial assignment takes 0.36 s for 12 million, so it stays.

Neither size has enough batches to show more. Many batches of few ballots have all the files, statements and syncs of a large round, and none of its arithmetic. So `bench/growth.py` shows on one host what 12 million (45 to 54 batches) and 30 million (about 99) would add.

| found | remedy |
|---|---|
| the test for starved downloads scanned all downloads for each one: 47% of the servers' time between the phases, at 99 batches | one count for all. It is now 1% |
| each late batch read the whole file of rows. Under 1 GiB, a server of 2.4 million read 3.5 GB again, we think for that reason | one pass deals them, as it already did for 32 batches or more |
| witnesses fetched the answers' record, 1.6 GB each, while the comments needed the links | above 128 MiB they wait, as servers do |

Each part that arrives also makes the downloads look at all wanted parts, which led the second profile. We tried wanting only 256 at a time. At 54 batches the mix took 69 s of CPU against 66, so we took that out.

We had expected the copies of `Attempt`'s maps to matter. They were not among the first twenty lines of either profile, and we left them.

**One blob a batch is not built.** With 15,000 ballots, 54 batches cost all nodes 48 s of CPU more than 9 did, and each node 4,000 files and 10,000 syncs more. That includes what any
45 batches cost, and is 1.5% of the 3,200 s of the mix at 12 million. But no run with 99 batches ended, on four shared cores, and we stopped the longest after six minutes. A server then held 19,500 blobs where 11,500 make the record, so we suspect takeovers. So we cannot say that it gains nothing at 30 million.

## What gives way next

- **A window of weeks.** Ballots then come a few a second, and most have a block of their own: a kilobyte of disk and 64 bytes of memory. In seven weeks that could be 11 GB and 730 MiB. `preflight` counts it.
- **A full turnout** of 52 million needs over 2 GiB, and `preflight` says so unless it is given `--turnout`.

## The distribution in ranges is dropped

The plan gave step T one output blob, whose parts would be consecutive ranges that its digest proves. The name of an input at step T + 1 would cover the digests of all those blobs.
An early batch then need not know the batches of phase two, so the real seal could choose their number. The files that it saves cost at most about 1.5% of the mix's CPU at 12 million, which does not pay for a change to both verifiers. At 30 million it might.
