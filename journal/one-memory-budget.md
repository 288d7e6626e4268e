# One memory budget

2027-01-05. In force. It replaces the choice in [batch-count](batch-count.md) for large rolls. [inputs-on-disk](inputs-on-disk.md) took out what grew with the turnout. [twelve-million-on-a-node](twelve-million-on-a-node.md) changes the shares, and the verifier's store.

## The problem

With the inputs on disk, a server still had a blob cache of 512 MiB, a cache of square roots of 640, up to 64 MiB of blocks for receipts, every wanted download in memory and
then copied, and 1.5 GiB for the checks of its mirror. Each had been sized alone, for a machine of 8 GB. And a job's memory followed N/9.

## What was built

`server/memory.rs` takes the budget from `memory_mib`, or else from the tightest cgroup above the process, or three quarters of the machine. It sets aside 768 MiB, and
shares out the rest.

| MiB | in 1 GiB | in 4 GiB, and before |
|---|---|---|
| square roots | 85 | 640 |
| blobs that jobs are about to read | 42 | 512 |
| pieces that are arriving, and as much again for blobs being stored | 42 | 512; no limit before |
| blocks for receipts | 21 | 64 |
| pages of the indexes, at most | 64 | 256 |
| checks of the node's own verification | 256 | 1,024; 1,536 before |

- **Downloads spill, and never wait.** The obvious bound is to fetch only as many blobs as fit. But liars could then fill the room with blobs that they never finish, and the
  rules that detect a starved download would need to know of it. Pieces beyond the share go to a nameless file instead, so no decision in `core` changed.
- **malloc.** Below 4 GiB glibc gets two arenas, and gives every buffer of 2 MiB or more its own mapping. Left alone it raises that threshold to 32 MiB, just above our
  smaller batches, and each arena then stays as large as it ever was. This is the one `unsafe` outside `simd`. The alternatives were to run ourselves again with a variable
  set, or another allocator, and mimalloc [had cost 45% more memory](halving-the-input.md#what-lost-mimalloc).
- **Jobs.** There are still two at once, one making and one checking, on any machine. The manifest bounds their size instead.
- **The mirror's verifier** has its own store of the inputs, on disk. Sharing the ledger's would save 312 bytes a ballot of disk, but the node would then vouch for its own files.
- **Yielding.** The verifier has threads of the lowest priority. The mirror fetches nothing while auditors download from this node, for at most as long as the record takes at
  100 Mbit/s, so that a stranger who downloads for ever only postpones it. We have not measured what auditors gain by that.

## More batches

A job's memory is a multiple of rows × (points + 2) × 32 bytes, where the 2 stands for the proof's scalars. By default `batches` is the least multiple of the servers that keeps
this within 48 MiB at a full turnout: 9 up to 1.7 million members with comments, 18 up to 3.5 million, and 27 for ten million without comments.

It is a default and not a rule of the protocol, since servers with more memory have no need of it. It follows the roll and not the turnout, so a poor turnout gets smaller
batches than it needs. `min_cell` still takes batches away until 100 unknown ballots pass between each pair, so the bound of about 0.02 bits for the worst sender stands. At 2.4 million
with 40% known, 4,400 pass between each pair of 18 batches. By [the measured law](batch-count.md#anonymity) the worst sender then loses about 0.0001 bits of 20.

That same rule has a price which we had not seen. With a turnout just above `assumed_known` there is only one batch, however many rows it has. Anonymity wins that conflict,
so `parmix explain` and `parmix preflight` work out the largest batch over all turnouts from `min_inputs` up, and say when it would not fit.

## Measured

The largest server's peak, with a budget of 1 GiB, two threads, and comments apart. Each is one run.

| ballots | rows in a batch | where | at the cutoff, MiB | in the mix, MiB |
|---|---|---|---|---|
| 150,000 | 150,000 | one host, IFMA | 85 | 349 |
| 260,000 | 130,000 | one host, IFMA | 96 | 400 |
| 2.4 million | 133,000 | separate 2-core machines, AVX2, 100 Mbit/s, a cgroup of 1 GiB, `35a96b2` | 165 | 620 |

The last run was stopped with 90 of the comments' 144 shuffles done, so it shows no decryption of comments and no server's mirror. Its witnesses verified the answers in 479 MiB.
It is the only one of the three in which a server has many batches in hand, and so fills its caches. Version 2 took 3.4 GiB there. Ten million ballots have not been run.

Old and new also took turns on one 32-core host, with ballots at 14,000 to 17,000 a second; [every run](../bench/results/memory.csv). Old is `15a394c`. New is `3c20512` with `1c960e0`, so
it has a dozen other commits too. No run lost a ballot.

| batches of 67,000 rows, AVX2, two threads; one run each | old, no mirrors | new in 1 GiB, every mirror verified |
|---|---|---|
| 200,000 ballots: the largest server, MiB | 725 | 535 |
| 600,000 ballots | 1,373 | 534 |
| 600,000 ballots: seconds to the result, and CPU | 107; 2,390 | 125; 2,940 |

So memory is flat, and the small caches may cost a fifth more CPU. That is one pair of runs, and the pair at 200,000, on a disturbed host, went the other way.

| 200,000 ballots, ample memory, three threads | old | new |
|---|---|---|
| seconds to the result | 46.2, 35.1, 34.7 | 39.6, 36.9, 37.6 |
| CPU from the cutoff, s | 991, 842, 865 | 936, 912, 921 |
| CPU in the window, s | 189, 172, 165 | 183, 185, 176 |
| receipts, p99 in ms | 1,373, 202, 188 | 334, 292, 254 |

The host was disturbed in the first old run. In the other two pairs **new is 5 to 8% slower**, where it should have been no slower. In the window that is 5 µs a ballot on each node, and we
suspect the read of a 4 KiB page of the roll for each key, and the lock on each index. We have no explanation for the mix, whose gathering is far too cheap, and have not profiled either.

## Limits

- The shares are for one round. Rounds that are mixed at the same time add up, but for the square roots.
- The budget sizes caches, and refuses no work. A manifest with batches that are too large fails `preflight`, and if it is approved all the same, the server may be killed in the mix.
- Under a cgroup the page cache counts too. A pass over the 460 MB of comments may then come from the disk, once for each batch that a server makes or checks at step 0.
