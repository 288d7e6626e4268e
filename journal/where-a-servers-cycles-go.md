# Where a server's cycles go

2027-01-10. In force. It follows [fewer-products](fewer-products.md) and [why-servers-idle](why-servers-idle.md).

**The target is missed.** At 2.4 million the nine servers were to use half of 0.5.0's CPU after the cutoff, about 680 s. They used 1,035 s before this work and 1,009 s after it, in one round each and with other changes between.
What did shrink is the wait for blobs: downloads and the disk were 7.3 s of the critical path, and 3.2 s in the round with only these changes.

## The roofline

Field products for a ballot of 2 and 6 points, counted from the code. After the cutoff it has 4.48 shuffles, 13.4 checks and 4 shares.

| re-encrypt | prove | check | shares | combine | claims | all |
|---|---|---|---|---|---|---|
| 21,500 | 14,500 | 49,600, of which 28,100 are roots | 31,600 | 10,700 | 7,300 | 135,000, of which about 60,000 are squarings |

A Zen 5 at 3.7 GHz starts a 512-bit multiplication every 0.136 ns. Eight products take 56 of them, and eight squarings 36.

| | µs a ballot | s at 2.4 million | |
|---|---|---|---|
| the multiplier alone | 109 | 262 | |
| our kernels at their best | about 150 | 360 | an addition takes 78 ns where the multiplier needs 54, and a squaring 6.1 where it needs 4.9 |
| one thread of `ballot_costs` | 250 | 600 | lookups, tables, buckets, the sort, scalars and hashes |
| real servers | 420 to 430 | 1,010 to 1,035 | a fifth is the kernel and a fifteenth the runtime. The rest probably comes of sharing caches and cores |

**So half is out of reach without fewer products:** a server with no overhead at all would be only just under it. [The steps that were not taken](steps-not-taken-in-the-mix.md) and [the relayed proof](relayed-proof.md) are what is left.

## What each change gains

The development host had a load of 60 to 250, so a small gain can be seen only in the best of many short runs, or as a share of a profile.
A share is given per unit of time in `add_signed`, whose work hardly changed. The profiles are of two real servers in each of three rounds.

| change | gain | how it was taken |
|---|---|---|
| Digits are sorted one position at a time, in four bytes a term. Positions that do not fill a pass are cut into slices | sorting falls to 0.3 of its time; a sum of 1,024 terms to 0.83 with IFMA, and no change with AVX2 | profiles; `costs`, best of four runs in turn |
| Words move into lanes in registers, and a column is decoded where it lies | decoding with known roots 0.71 with IFMA, 0.94 with AVX2 | `costs` |
| Each window of a fixed base serves eight vectors | re-encrypting 0.94 with IFMA, no change with AVX2 | `costs`; it includes the faster writing of words |
| those three together | the jobs' own code 0.91 on real servers; 0.96 on one thread; **nothing with AVX2** | profiles; two builds at once on one core |
| A proof's commitments use all threads, where they used four | proving on 8 threads takes 0.82 of the time at 133,333 rows, and 0.49 at 15,000 | an idle AVX2 machine, medians of three runs in turn |
| A job starts from memory while its blob is written | the disk's part of the critical path, 2.0 → 1.3 s | one round each on separate machines, with the next two |
| A blob in memory is sent with no turn to another thread | a blob of 25 MB, 481 → 364 ms; downloads on the critical path, 5.4 → 1.9 s | the same; the stricter rule for hints is in it too |
| Only the newest GiB of blobs stays in the page cache | storing that blob, 95 → 63 ms | the same |
| Large freed blocks are kept | the largest server, 2,299 → 1,836 MiB. **No gain in CPU is shown** | the same |

On that AVX2 machine one thread's shares were about a tenth slower afterwards, inside a spread of a third. We suspected the new order of the addition's products, and took it out. It was not timed there again.

### Why blobs were slow

We guessed at TCP's buffers. But in the logs a blob that came alone took 140 to 250 ms at best, and up to 800 under load. The mean was two to four blobs at once, and a sender has three checkers and an auditor.
It also read each 256 KiB on another thread, and each of those hundred turns waited for a core. Sending slices of the cached blob would save the last copy, but a liar who stalls could then keep every blob in memory.

Starting early bred bug 1130: two accusations returned ahead of the wait for the disk. A second reader found it. The wait now follows every verdict, in one place.

### The allocator

Three settings of glibc that keep all freed memory cut the verifier's time in the kernel from 7.5 to 1.9 s, for 38% more memory. On servers they gained nothing, and raised the peak to 2,740 MiB.
`budget/allocator.rs` keeps blocks of 1 MiB or more, only within the most that was ever in use. So small servers can have it too, where the kernel took 14% at only 5 MB/s.
**We did not time it against those settings, nor on a small server.** Page faults in the jobs' threads did not clearly fall: 0.21 and 0.24 of `add_signed` before, and 0.09 to 0.39 after.
A block serves only its own size, to a sixteenth, and a miss at the peak frees an old one. Resizing that one with `mremap` is the next thing to try.

### Hints on links have still shown no gain

A root costs 6.5 ms for each MB with IFMA, and 27 ms with AVX2. TCP alone costs 10 ms on those machines. Rounds with and without hints took 1,079 and 1,074 s.
So a server now asks only if a blob came in three eighths of the time that shuffling it takes, which on those links is never with IFMA.
By count they save a server with AVX2 and a fast link about 7%. That was never measured, and no such server is among the targets.
[A patch](patches/no-hints-on-links.patch) deletes the sending, and keeps the hints on a server's own disk. It passes the lints, and **no test was run on it.**

## What failed

| idea | outcome |
|---|---|
| An order of the addition's products in which none needs the one before | 78 → 72 ns alone, and nothing in any operation |
| Four additions stage by stage | 66 ns alone. Not built, after the above |
| Separate sums for the low and high halves of an IFMA product | 78 ns again |
| The AVX2 product column by column, in five arrangements | 17.5 to 21 ns for four lanes, where today's takes 15.8. Its 155 operations need 10.5, and the rest is moves among 16 registers |
| Two AVX2 roots abreast | 6% slower |
| A share's five secrets taking turns | 6% slower with IFMA, 3% faster with AVX2 |
| Huge pages for every allocation | no gain in one noisy run |
| Reading a sum's steps from eight lists, with no second pass | the sums were 12% slower |

## Not built

- **One sum a layer on servers.** A vouch is due before the next proof exists, so there is nothing to merge.
- **Small proofs.** 60,000 ballots in 400 constituencies took 259 s with AVX2: 61% in jobs and 32% in the runtime's threads. A track costs about 46 ms whatever its size, which is about a seventh of that.
  Lanes are mostly idle there, as in the 253 doublings that end each sum. Tables for the first generators would remove those of the commitments.
- **A check's serial start.** On 8 threads a check takes 1.3 to 1.7 times its CPU. [A patch](patches/permutation-beside-the-sums.patch) verifies the rest of the proof beside the sums. It compiles, and is **neither tested nor timed.**
  The sums could also be cut finer. On real servers, cores idle inside a job for 12 to 15% of the mix.
