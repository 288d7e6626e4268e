# Eight lanes for public points

2027-01-04. In force.

## The problem

A ballot of six points passes through 24 shuffle verifications, one `combine` and four `Claim::of`. With dalek those cost
about 24 × 71 + 277 + 4 × 56 = 2,200 µs, more than the 2.0 ms that the whole round may take. A verification decompresses
12 points, which is 50 µs of its 71. dalek's AVX-512 backend does not help there: it spreads the four coordinates of *one*
point over a vector, and a decompression is one chain of some 250 squarings. We have thousands of independent points, so
each can have a lane. dalek keeps its field private, so the arithmetic is ours: `crates/simd`.

## What was built

| choice | why | not chosen |
|---|---|---|
| Radix 2⁵¹, with two types for two bounds | The spare bit lets all five carries run at once. The proof of the bounds is a few lines, and the compiler enforces it. | Radix 2⁵² needs a serial carry after every operation. Not built. |
| In a multiscalar multiplication, a lane is a byte of the weight | No two lanes share a bucket, whatever an attacker picks as weights. It works for any number of columns, and for the generators. | A lane for each column needs no transposes, but fills six lanes of eight and depends on the ballot's width. On paper the two take 39 and 40 additions a row. Not built. |
| Safe intrinsics in `#[target_feature]` functions | There are three `unsafe` calls and no pointers. Buckets move by transposes, with checked indices. | Gather and scatter need raw pointers. Not built. |
| Two square roots side by side | A decoding took 0.38 µs with one, 0.25 with two and 0.26 with four. | |
| dalek below 32 rows | A sum empties up to 640 rows of buckets however short it is. At 24 rows a verification took 117 µs a row in lanes and 118 with dalek; at 32 rows, 66 and 90. | |

Points cross between the two libraries as encodings, but for [one later exception](halving-the-input.md). Generators are therefore made by dalek, compressed and decoded
again, once. A server keeps both forms, 280 bytes a row; a process that only verifies keeps 120 instead of 160.

## Numbers

All on one core of a 32-core AMD EPYC (Zen 5) that was busy with other work, at a load of 170 to 380.

µs a point, for 4,096 points, best of 25 (`cargo run --release -p parmix-simd --example costs`):

| | dalek, AVX-512 | lanes |
|---|---|---|
| decode | 4.03 | 0.25 |
| encode | 3.89 | 0.29 |
| multiscalar term of 128 bits | 0.86 | 0.26 |
| multiscalar term of 253 bits | 1.38 | 0.49 |
| multiply and encode | 18.1 | 3.5 |

µs of thread CPU time a row, for 22,222 rows of six points, three runs. A dalek decompression took 4.1 to 5.4 µs in them.
`parmix-lab bench`, with and without `PARMIX_SIMD=off`, times the same calls by the wall clock.

| | off | on |
|---|---|---|
| `shuffle::verify` | 70.8, 71.3, 81.8 | 10.4, 10.7, 15.5 |
| `combine`, consecutive servers | 183, 183, 202 | 18.3, 19.8, 28.3 |
| `combine`, servers 0, 1, 7, 8 | 252, 277, 278 | 35.5, 37.9, 45.5 |
| `Claim::of` | 56.3, 56.5, 58.5 | 6.1, 6.3, 6.9 |
| `submission::check`, without the signature | 47.1, 48.4, 49.0 | 30.4, 31.5, 32.6 |

By the medians, the sum above falls from 2,200 µs to 320.

## The whole round

The crate was to stay only if a whole round got 1.5 times cheaper. 200,000 ballots on one 32-core host with IFMA, at
`84c1eae`; `bench/run.py lanes`. The runs with lanes came first, and did not alternate with the others.

| | off | on |
|---|---|---|
| CPU a ballot from cutoff to result, ms | 4.38, 4.91 | 2.52, 2.50, 2.26 |
| cutoff to result, s | 30.1, 33.2 | 17.9, 17.8, 16.1 |
| verifying the record, s | 5.6, 6.6 | 2.0, 2.0, 1.8 |
| the largest server, MiB | 474, 466 | 627, 620, 618 |

The cheapest run without lanes costs 1.74 times the dearest with them, so the crate stays. We later repeated this with the sides taking turns, at `37dc194`:
4.93, 4.94 and 5.04 ms without lanes, and 2.24, 2.28 and 2.16 with them. A processor without IFMA
gained nothing, and not every recent server has it: our other benchmark host did not. See [lanes-without-ifma](lanes-without-ifma.md).

## Wrong guesses

- We expected an addition into eight buckets to take about 75 ns, from counting instructions. It takes about 120.
  So the multiscalar multiplication gained only 3 times where decoding gained 16, and it is now the largest
  part of a verification, nearly half. Decoding is a quarter.
- We suspected the caches, since the buckets take 200 KB. Prefetching the next point's buckets changed nothing (0.485 µs a
  term against 0.497), and was taken out. The profile is flat over multiplications, additions and register spills.
- We expected scalar arithmetic to matter once points were cheap. It is about a tenth of a verification, so the verifier
  still reads like its equations.

## Why it can be trusted

A wrong answer here could pass a forged shuffle, so:

- The field is tested against big integers, with limbs at their bounds, which real points all but never reach.
- Each operation is compared with dalek: encodings around 0, p and every power of two, the other spellings of a point,
  a bad word at every place of every length up to 73, equal and opposite points in one bucket, digits that carry.
- The fuzz target `lanes` makes the same comparisons. 22,380 inputs in 76 s found no difference. That is a short run.
- `make test` runs the tests of `crates/crypto` with lanes and without. A processor tests only the backends that it can run.
- We broke the crate in 15 ways, such as dropping each of the decoder's checks. The tests noticed 13. One of the other two
  changed no result. The last was a real gap: comparing only four limbs of five passed every test, since random elements
  never differ in one limb alone. It has a test now.

## Not done

Intake still checks each proof and signature alone, with dalek. Checking many at once in lanes should be several times
cheaper, but needs a way back to the culprit and a queue in front of each receipt, and none of it is on the path from cutoff
to result. Nothing was measured on Intel processors.
