# A shuffle in which dalek takes no square root

2027-01-04. Replaced by [constant-time](constant-time.md).

## The problem

A round cost 2.14 to 2.33 ms a ballot, or 515 to 550 decompressions, against a target of 2.0 and 460.
[cheaper-secrets](cheaper-secrets.md) ended by saying that what was left was dalek's. But in a profile, a seventh of all CPU was a
shuffler's square roots: dalek decoding the input, and the lanes halving the output. None of that is work on secrets. It only
looked so because the rows were read in secret order, and because dalek takes a point only as an encoding.

All figures are from ten virtual cores of one 32-core Zen 5 host, with other work on the rest. A core's speed changed by half from
minute to minute, so small changes were judged by their share of a profile.

## What was built

The lanes decode the input **in its own order** and halve it, for two square roots a point where halving the output took four. Dalek
adds `(ρ/2)·Y`, and encodes the doubles in a batch. Then the rows are put in their places. The bytes are the same as before, and the lanes see less
than they did: the input, and nothing that was made from a secret.

That needs a way to give dalek a point by its coordinates.

| option | outcome |
|---|---|
| Encode the half, and let dalek decode it | Not built. It is the cost that we wanted to save. |
| A fork of dalek with one more constructor | Not built. Auditors would have a private copy of the library to compare. |
| Transmute 20 limbs into a `RistrettoPoint` | Kept. It is a second `unsafe`, and relies on a private layout. The version is pinned exactly, and a process that cannot hand over the standard generator uses no lanes. |

A constructor in dalek would be better, and would replace one small file.

| also considered | why not |
|---|---|
| Decode whole columns, then read them in permuted order | 160 bytes a point in memory. In the input's order a chunk is enough. |
| Make each half even, so that it is a true element of ristretto255 | A third square root. Only doubles leave dalek, and the [notes](../crates/simd/src/notes.md) show that they are right either way. |
| Hand over the points of a decryption share too | It would save under 1% of a round. A key share would then multiply a point that dalek has not checked. |

One cost: dalek's working copies of the output now lie in the input's order, unwiped, so they determine the permutation. Its digits
already did. Both are in [the list of side channels](../docs/side-channels.md).

## Masks

Copying a table's row to bring it into the cache was the best that we had found. We had not tried asking the processor to prefetch, which the
crate `branches` allows without `unsafe`. And 252 bits are enough, if the highest digit may be one larger: 21 digits of 12 bits.
µs a row for the whole shuffle, 22,222 rows, the least of 21, side by side:

| bits | 11 | 12 | 13 | 14 |
|---|---|---|---|---|
| the row is copied first | 50.8 | 48.1 | | |
| entries are prefetched | 48.5 | **45.8** | 46.9 | 44.6 |
| MB for six tables | 45 | 83 | 150 | 283 |

Huge pages again gained nothing (48.0 at 12 bits, 47.8 at 14). We took 12 bits, as the rest is within the noise.

## Idle threads

We had tried coarser loops over scalars and seen no gain in the time. The gain was smaller than the noise, and a profile shows it.
With 32 threads on ten cores, the kernel and rayon were 8.9 and 9.3% of a shuffle and its check. With no task shorter than 4,096 rows, and
blobs under 8 MiB hashed on one thread, they were 5.6 and 5.3%. We have no clean comparison of whole rounds for this change: see below.

## What lost: mimalloc

One round of 100,000 each, with its default options. The C library fell from 3.9% of the profile to 2.9, beside mimalloc's own code, but page faults rose from under
1% to 2.8. The round took 186 s of CPU against 177, the window 251 against 244, and the largest server 476 MiB against 329. We did
not tune it.

## Result

µs a row to shuffle and prove, the least of 21. Verifying did not change. "AVX2" is the same host with `PARMIX_SIMD=avx2`, and dalek built
without its AVX-512 backend.

| | IFMA | AVX2 | no lanes |
|---|---|---|---|
| before | 73.6 | 108 | 87.0 |
| with halving and prefetching | 45.4 | 75.1 | 84.2 |

At 266,667 rows on eight threads, a process that shuffles and verifies grew from 361 to 411 MiB, most of it the tables.

Whole rounds on ten cores, the builds taking turns. They are from before the coarser loops.

| | before | after |
|---|---|---|
| IFMA, 200,000: ms of CPU a ballot | 1.85, 1.97, 1.95 | 1.65, 1.59, 1.58 |
| seconds to the result | 37.9, 40.3, 39.5 | 33.9, 32.6, 32.3 |
| µs a decompression | 3.7, 5.1, 5.4 | 5.7, 5.6, 5.0 |
| the largest server, MiB | 400, 403, 420 | 452, 452, 462 |
| AVX2, 100,000: ms of CPU a ballot | 3.98, 4.00, 4.02\* | 3.74, 3.74\*, 3.62\* |

\* Other work had come onto the same cores. In the third run before, only 98,231 ballots got in.

That is 16% less with IFMA, and 8% less with AVX2. The readings of the unit scatter too much to give a figure in decompressions. Ten cores
are also cheaper than 32, where the same old code took 2.14 to 2.33 ms, and the finished code [takes 1.72 to 1.80](version-1-benchmarks.md#baseline-against-now), or 407 to 425 decompressions.

We began to compare rounds with `--threads 32`, and gave up when the cores stayed shared. The old code took 2.01 ms. The newest got
about half of its cores, and only 127,034 of 200,000 ballots came in; in a later round, 52,477 of 100,000. Other work was then
taking four fifths of those cores. At half the rate it took in all of 30,000.

## What is left

Shares of a round of 100,000 with IFMA, after halving and prefetching:

| | | why it stays |
|---|---|---|
| decryption shares | 18% | Five multiplications a row by key shares, in dalek's constant time. |
| the board and transfers | 18% | Most of it goes with the number of blocks, not of ballots. It is 12% at 200,000, in the old code's profile. |
| masks | 16% | 126 additions a row, and dalek does not vectorise a single addition. |
| the prover's multiscalar multiplications | 13% | Secret scalars. Dalek's window stops at 8 bits. |
| sums in lanes | 13% | [Longer digits](lanes-without-ifma.md#what-lost-longer-digits) lost. |
| square roots in lanes | 8% | Keeping decoded layers between checks would save about 1.5%, by count, for 230 MB a layer at full size. |

Without IFMA, 20 s would take a round that is over a third cheaper than the old one. We found no way to that with these formats and with
secrets in dalek.
