# A shuffle that leaks nothing through addresses

2027-01-05. In force.

## The problem

Version 1 wrote rows to secret places, picked table entries by digits of the factors, and used variable-time sums on the permutation.
Its documents said so, and told operators to use a machine of their own. But regional bodies will rent shared machines, and a review had
recovered a whole permutation from the digits that dalek leaves in freed memory. To keep secrets inside dalek, version 1 also transmuted
coordinates into dalek's private layout.

An earlier prototype had shown that constant-time SIMD is faster than that code. So there was no trade-off between safety and speed to measure.

## What was built

One interface, [`Backend`](../crates/simd/src/notes.md), with IFMA, AVX2 and portable implementations. Masks and secret sums share one
primitive: the 64 sums `±P₀ … ± P₅`, kept in the lanes of four vectors and picked by register permutes. Decryption shares use a signed comb.

| choice | other option | why |
|---|---|---|
| Re-encrypt in the input's order, and then sort the encoded output. | Sort the input first, as the prototype did. Not built. | Only public points are ever decoded or tabulated. Dalek's decoding branches and its tables are not wiped, so the portable backend could not have taken secret points. |
| Compute `E` from the input, as `Σ φ·C + (Σ φ·ρ)·Y`. | Sum the output. | The same reason, and the input's points have `z = 1`. |
| Compute `e_{aᵢ}` from block `aᵢ/4` of the challenge's stream. | Define each challenge as a keyed hash of its own. | BLAKE3's stream already is a keyed hash of the block's number. The proof's format did not change, and a verifier still gets four challenges a hash. |
| Sort keys of 96 bits, with ties left in order. | Draw again after a tie. | A tie among 266,667 rows has a chance of 2⁻⁶¹, and reveals only the order of two rows. |
| Encode each masked point with a square root. | Halve the input, and encode doubles in a batch. | Halving takes a square root too. Shares do use the batch, since there the key can be halved. |
| A backend that fails its known answers stops the process. | Fall back to the next. | It means faulty hardware or a faulty compiler, and an operator should know. |

The sorting network is plain Rust, which the compiler turns into SSE2. We know of no maintained crate that sorts rows of a length chosen at run time in this way.

## Costs

µs a point, the best of several runs of `cargo run --release -p parmix-simd --example costs`. One core of a Zen 4 host with a load above
100, so about half the speed of an idle one. Dalek used its own AVX-512 code here, so the last column is no guide to ARM.

| | IFMA | AVX2 | portable |
|---|---|---|---|
| decode | 0.44 | 1.05 | 4.3 |
| a public term of 253 bits | 0.94 | 1.73 | 1.27 |
| a secret term of 253 bits | 1.37 | 4.50 | 5.03 |
| the same, with four lists that share tables | 1.13 | 3.88 | 5.08 |
| a mask, encoded | 1.47 | 3.35 | 16.1 |
| five shares of a row, encoded | 17.6 | 37.5 | 86.5 |

µs a row of six points, for 22,222 rows on one thread of the same busy host, with IFMA. Before is `1c2db67`, three runs; after is `ffc4906`, the best and the median of five.

| | before | after |
|---|---|---|
| shuffle and prove | 58.9, 56.1, 52.7 | 31.4, 32.4 |
| a decryption share | 83.9, 82.5, 75.4 | 19.2, 19.3 |
| verify | 17.4, 17.1, 16.0 | 17.2, 17.3 |

The prototype's figures were about half of these, on Zen 5, whose AVX-512 units are twice as wide. A key's mask tables fell from 83 MB to 1 MB.

## Testing it

- **Taint.** We also made the test's allocator ask valgrind about every block that is freed. That finds a secret in any form, where searching for known bytes
  had missed dalek's digits. Writing it made us look at the proofs about logarithms, which kept `k·G` and `x·A` in projective form in vectors that were
  not wiped. Such points are now encoded and decoded afresh.
- **Breaking it on purpose.** Three patches in `tests/mutations` add a branch to the sort, look a challenge up, and leave accumulators unwiped. The taint test catches each.
- **A mistake in the test.** At first the self-test's own sums were marked as secret, so valgrind reported a branch in every AVX2 run, and two controls
  would have passed for that reason. The honest cases failed and showed it.
- **Timing,** 3 s for each class: the largest |t| of the three secret operations was 2.3 with IFMA, 2.6 with AVX2 and 1.5 with dalek, against a threshold of 4.5.
  The variable-time control scored 749 to 6,743 with zero scalars. With one fixed random scalar it scored only 3.4 with IFMA and 0.9 with AVX2:
  its buckets fit the cache, so this test can miss a leak that is only in addresses.
- **Fuzzing** of all six operations on all three backends against dalek: 211,929 inputs in 15 minutes, and no difference. The taint test also passed once on 6,200 rows.
- The compiler can turn a blend by a mask register into a masked load, which might skip the memory of the entry that is not picked. We did not see it do so,
  but the lookups use opaque vectors so that it cannot.

## Not done

- `parmix-simd` compiles for ARM, but nothing was run there, and the taint test skips it.
- Scalars that pass through rayon's stacks are not wiped there.
