# Bayer–Groth with eight blocks in place of one

2027-01-05. Replaced by [Groth's argument](groths-argument.md). Version 4 proves wide rows [with two blocks](tuning-the-arithmetic.md#two-blocks).

## The problem

With one row in the paper's matrix, [a proof](shuffle-proof.md) was 96 bytes a ciphertext: a third of a shuffle of six points, and three fifths of
one of two points, which is the answers' track. At full size an auditor must fetch 5.9 GB, and at the 90 MB/s that we had seen, that takes longer than verifying it.
Servers on thin links have the same bottleneck. We call the paper's rows *blocks*, since a row here is one ciphertext.

## What was built

The paper's argument for `m` blocks, which adds the Hadamard product and zero arguments, and gives the multi-exponentiation `2m` diagonals.
[The notes](../crates/crypto/src/shuffle/notes.md) list where it departs. We could not get the paper's text. We compared our equations with Swiss Post's
public implementation, which follows it: the shuffle, Hadamard, zero and multi-exponentiation arguments. An [earlier review](shuffle-review.md) had compared the
single value product. Someone who has the paper should still read the two side by side.

The diagonals are the expensive part. Multiplied out they cost `m + 1` secret terms a point. By Toom–Cook, as the paper suggests, they cost two, whatever `m` is, and
a few additions to evaluate the output at `2m` small nodes. One block cost one term.

## Both sides

100,000 rows of six points, µs of CPU a row on one thread, the best and the median of five. All eight ran at once on a Zen 4 host with a load near 100, so
differences under a tenth mean nothing. One block is `ffc4906`; the others differ only in `MOST_BLOCKS`.

| blocks | proof, bytes a row | a shuffle of six points, of two | prove, IFMA | verify, IFMA | prove, AVX2 | verify, AVX2 |
|---|---|---|---|---|---|---|
| 1 | 96 | 288, 160 | 34.4, 36.2 | 18.7, 22.0 | 81, 106 | 35.7, 37.4 |
| 2 | 80 | 272, 144 | 47.0, 50.9 | 20.4, 23.2 | 129, 136 | 33.5, 36.6 |
| 4 | 40 | 232, 104 | 44.2, 49.0 | 16.5, 16.7 | 121, 133 | 34.8, 41.0 |
| **8** | **20** | **212, 84** | 48.2, 52.0 | 16.9, 17.2 | 123, 140 | 34.0, 36.8 |

Eight blocks take 26% off a wide shuffle's bytes and 48% off a narrow one's. Proving costs two fifths more, and verifying about a tenth less. A shuffle is proved
once and checked three times, so a server's mixing costs about a tenth more CPU with IFMA, and a fifth more with AVX2. We took the bytes, since the number that matters
ends at an auditor who is limited by its download. It is a loss where CPU is the limit, as with all nodes on one host.

Sixteen blocks were not built. They would save 10 more bytes, and the nodes grow large enough that, by count, proving would cost another 6 µs.

## Choices

- **Never fewer than two blocks.** One block would need a second path through prover, verifiers and specification, and the small rounds of the tests would never reach the
  zero argument. The price is a fixed cost: a shuffle of four rows takes 6 ms where it took 1.6.
- **A random message for each column** hides a diagonal. Swiss Post uses one for all columns, which hides it only computationally.
- **Every byte of the proof enters the transcript,** responses too. That is the shortest rule to specify.
- **The masks go on before interpolating,** so that interpolation sees only public points.
- **Products of scalars are summed before they are reduced.** The prover needs about 30 more a row, and dalek reduces each.
- **Our short challenges do not help the diagonals.** Treating the 128-bit blocks apart from the full-size nonce would, by count, cost more than it saves.

The tests' own prover makes a false shuffle for each of the nine equations that fails only that one, with two blocks and with three.

## A wrong guess, and a slip

We built this believing that the auditor's download was the bottleneck. The first full-size runs, which came in while we wrote it, had faster links: there the mix and the
auditor were both limited by CPU. On such links eight blocks cost the result a few seconds, by count, and save the auditor a tenth of its work. We kept them for thin links, for
the narrow track, and for the size of the record.

Whole rounds of 2.4 million came later, once each, on separate sets of machines that differ by a tenth:

| | one block, `14d47d0` | eight |
|---|---|---|
| served and verified on fast links (eight: `04c8917`) | 51.4 and 54.2 s | 47.6 and 53.6 s |
| CPU of all nodes | 2,134 s | 2,232 s |
| MiB that a server receives | 2,104 | 1,645 |
| served on 100 Mbit/s links, with no auditor (eight: `7e644be`, which has other changes too) | 430 s | 323 s |

So eight blocks cost nothing that shows on fast links. On one host without IFMA they are a likely reason why version 2 [gained nothing](version-2-first-benchmarks.md#on-one-host).

The specification and the Python verifier at first gave the proof's length 64 bytes short. The Python verifier's tests caught it, after it had been committed.
