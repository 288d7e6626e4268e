# The inputs and the roll on disk

2027-01-05. In force, but for the indexes and the replay, which [resuming-a-round](resuming-a-round.md) replaces. [one-memory-budget](one-memory-budget.md) is about the rest of a node's memory.

## The problem

A server grew by 393 bytes a ballot. At 2.4 million that was 538 MB of ciphertexts, 291 of index and 96 of roll, and its own verification
built all but the roll a second time. The server that we plan for has 1 GiB in all.

On disk these things can go wrong in ways that memory does not. A flipped ciphertext makes an honest checker accuse an honest shuffle. A page of the
index that is merely *old* says that a member has not voted, and a checksum stored in that page agrees with it.

## What was built

`protocol/store.rs` has two small traits, with implementations in memory for tests and simulations. The crate `store` has them in plain files.

- **Checksums stay in memory,** eight bytes for a page of 4 or 32 KiB. So a lost write or a rolled-back file fails like a flipped bit.
- **No file outlives a run.** A node deletes them as it starts, and fills new ones as it replays its board. Nothing is synced, and there is no
  recovery code. The roll cannot be rebuilt, so it is hashed at each start, and fetched from peers if that fails.
- **An error is a third answer.** It is never "not found" and never a refusal: the ledger leaves the question open, the round starts again, and
  that rebuilds the files. In a verifier it is an error of the machine, and no flaw of the record.
- **The indexes are small,** 12 bytes a member: an array by member, and a hash table with an input's number and 16 bits of tag. A matching tag is settled
  by reading the input. So a write-back cache of 64 MiB holds all of both up to five million members, and intake reads only the roll from the disk.
- **Each track has a file of rows.** A batch is gathered in one parallel pass over the pages, and the answers' pass reads no comments.

## An embedded store against plain files

`cargo run --release --example store_costs -- KIND INPUTS 64 DIR` asks what a node asks: six times whether each new submission is admitted, once for its place,
and for one batch in nine. Two cores of a busy host, 64 MiB of cache, the page cache warm, the stores in turn; [every run](../bench/results/stores.csv).
redb 5 is in `fbbb2c6`, and the next commit that touches it takes it out. It had its best case: no syncs, one transaction for 1,000 inputs, and tables kept open.

| 2.4 million inputs | in memory | plain files | redb |
|---|---|---|---|
| look-ups, µs an input | 0.64, 0.73, 0.67 | 1.41, 1.42, 1.35 | 15.8, 13.5, 16.0 |
| adding, µs an input | 0.55, 0.70, 0.62 | 0.53, 0.54, 0.52 | 30, 29, 37 |
| gathering 267,000 answers, ms | 16, 20, 25 | 45, 47, 29 | 904, 771, 776 |
| gathering 267,000 comments, ms | 37, 52, 40 | 67, 90, 72 | 913, 803, 980 |
| the process's peak, with the gathered batch, MiB | 941 | 98 | 211, 199, 200 |

redb would spend 45 µs on a ballot, about what checking its proof costs, and 70 s on a replay. A B-tree that is copied on write pays for random keys and for
crash safety, and we need neither order nor safety. We would also have had to put our own checks on top, to be sure of "not found". We did not try a
log-structured store such as fjall. With ten million inputs the indexes no longer fit the cache, and plain files took 9.0 µs for look-ups and 0.8 for adding, in 165 MiB.
We stopped redb at that size after three minutes.

## A cheaper replay, and no checkpoint

A checkpoint would have to hold the checksums, the state of key generation and of the mix, and a proof that it belongs to the board beside it, which may
itself have been cut short. And to be believed its files would have to be read in full, which is most of what writing them costs. So we made the replay cheaper:

- There are no large hash maps to fill.
- Reading a block and checking its Merkle tree, about half of the work, now runs beside applying the block before.
- The tree's two tags are hashed once, and not for each leaf and branch.

We kept the check of the tree, although the log has its own checksum. It alone catches a bit that flipped in memory before the block was written.

On a 2-core machine under a limit of 1 GiB, a server with 2.4 million inputs that was restarted in the mix with a cold page cache was ready after **11.5 s**, once, at `35a96b2`.
That had only the first of these three changes. Version 2 took 14 s, and the target is 10. `bench/restart.py` times the replay alone. With 600,000 inputs on two cores of one host,
the old code took 2.0 to 2.8 s and the code with all three changes 1.6 to 2.1, in five runs each. That is a fifth less, and would be 7 s at 2.4 million if the disk keeps up. We have not run that.

## What is still in memory

| | bytes | at 10 million |
|---|---|---|
| the coin's assignment | 4 for each input and track, twice while the node verifies | 40 to 160 MB |
| checksums of pages | 0.23 for each input | 2 MB |
| changes to the roll | about 400 for each change, by the sizes of the types; twice while the node verifies | 40 to 80 MB if 1% change |

The last is a limit that `preflight` does not count. Snapshots of the state share those maps, so they cannot simply move into a store that only grows.
If issuers used their whole default allowance, a tenth of the roll each, ten million members would not fit in 1 GiB.

## What 100 million ballots need

On paper, with 140-byte comments apart and nine servers. The roll is 3.2 GB. Nothing holds it in memory on its way from `parmix manifest` to a node, and the cap of 2³⁰ bytes is gone.
`parmix roll` and `parmix credentials` still hold the list of members on the issuer's machine.

| | from | at 100 million |
|---|---|---|
| disk | a record of 2.97 kB and two stores of 312 bytes a ballot | 360 GB, and `preflight` asks for half as much again |
| batches | 48 MiB each | 504, of 198,000 rows. The limit is 512 |
| anonymity | 236 unknown ballots between two batches if 40% are known | the worst sender loses about 0.01 bits |
| memory | the assignment, 1.6 GB; both sets of indexes in full, 2.4 GB | 4 GiB with the indexes partly on an SSD, and 8 for comfort |
| intake | six hours | 4,600 a second on average, and a peak of several times that, which is beyond one board |
| the mix on 2 cores without IFMA | 2.3 ms of arithmetic a ballot, on 18 cores | 3.5 hours, and 2.3 hours of each 100 Mbit/s link |
| the mix on 8 cores with IFMA | 65 s for 2.4 million | 45 minutes |
| a restart | the replay above | four minutes or more |

Three things would have to be built first. A batch is gathered by its own pass over a track's file, which is 14 GB for each of a server's 224 batches of comments: one pass
should deal the rows into a file for each batch, and that would also take the assignment out of memory. A restart needs the checkpoint that we did without.
And the middle of the mix has 254,000 blobs for each track, which `Progress::record_blobs` lists anew for each request.
