# The shuffle proof and its shape

2027-01-04. Replaced by [Groth's argument](groths-argument.md). Records of versions 3 and 4 have this proof, with [eight blocks](shuffle-blocks.md).

**The problem.** Every ballot is shuffled eight times, and each shuffle is verified by three more servers before the next may
start, so this proof is most of the time from cutoff to result. The targets for a ciphertext of six points: proving within 40
point decompressions, verifying within 28, and 100 bytes of proof.

## Options

Only the chosen one was built. The figures for the others are from the survey made before the design, or counted on paper.

| proof | bytes a ciphertext | why not |
|---|---|---|
| Terelius–Wikström | 180 to 319, in the three implementations surveyed | The best of them took about 150 decompressions to prove and as many to verify. Its chain of commitments adds points to the proof that each need a multiplication, a compression and a decompression. |
| Bayer–Groth with m rows | 13, in Stadium at 64 rows | The prover's multi-exponentiations grow with m, or need the paper's extra machinery; Stadium proved five times slower than it verified. It needs padding, and two more sub-arguments to get wrong. |
| Bayer–Groth with one row | 96 | Chosen. |

The output is 192 bytes a ciphertext whatever the proof, so the smallest proof would save under a third of a shuffle's bytes.
One row needs only the single value product argument and a plain Σ-protocol, and works for any `n`.
`crates/crypto/src/shuffle/notes.md` lists where it departs from the paper. It was written from memory of the paper;
`journal/shuffle-review.md` says what the independent review could compare it with.

## What the parts cost

µs on one core of a busy 32-core Zen 5 host, the least of 25 tries. A decompression took 5.06 in the same run.

| terms in one multiscalar multiplication | 256 | 1,024 | 2,048 | 4,096 | 16,384 |
|---|---|---|---|---|---|
| full scalars, each term | 2.37 | 2.26 | 2.18 | 2.13 | 2.02 |
| 128-bit scalars | 1.62 | 1.59 | 1.52 | 1.43 | 1.63 |
| constant time | 7.44 | | | | |

Compression 5.05, doubling and compressing in a batch 0.63, fixed-base multiplication 16.2, variable-base 20.5, hashing to the group 8.9.

- **Chunks of 4,096 rows.** Dalek's window stops growing at 800 terms, so a longer multiplication gains 5% at most, and no
  decompressed batch needs to be in memory.
- **128-bit challenges `e_i` in place of powers.** We expected them to halve the input's terms, and wrote so. They save a third:
  converting the points and summing the buckets cost the same for short scalars.
- **Variable time for the prover's commitments.** Constant time would add about 64 µs, which misses the target, and the permuted
  reads would leak the same secret anyway. `docs/side-channels.md` has the consequences, among them digits that are not wiped.
- **`E` is summed during re-encryption,** as its nonces depend on no challenge. That saves decompressing the output again, 30 µs.
- **Batched compression is not used for the output.** It gives `2P`, and we have no half of the input. Letting each shuffle double
  the plaintexts would save some 26 µs, but an output would no longer be a re-encryption of its input. Not tried.

## Result

`parmix-lab bench --json`: 22,222 ciphertexts of 6 points, one thread, five runs in a row while other work kept every core busy.

| | median µs | decompressions, median (range) | target |
|---|---|---|---|
| decompress | 5.79 | | |
| shuffle and prove | 199 | 35.8 (32.3 to 37.0) | 40 |
| verify | 88 | 15.4 (15.1 to 16.5) | 28 |
| proof | | 96.02 bytes | 100 |

Three earlier runs, beside several compilations, gave 43.7, 54.9 and 30.6 for proving, and 19.3, 19.9 and 20.6 for verifying. The
clock is the wall's, so lost time slices count. We have no figure from an idle host.

By the parts above, six fixed-base multiplications are half of proving, and twelve decompressions are seven tenths of verifying.

On all threads of the same busy host, 266,667 rows took 2.4 s to shuffle and 1.0 s to verify, in 295 MiB. One batch of 2.4 million
rows peaked at 1.94 GiB, of which input, output and proof are 1.07 and the generators 0.36.
