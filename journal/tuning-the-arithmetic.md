# Tuning the arithmetic gains under a tenth, and two blocks help wide rows

2027-01-08. In force.

## The problem

We wanted 30% less CPU for mixing, with IFMA and with AVX2, and comments of 1,000 bytes twice as fast. **Tuning missed both.**

In a profile of 100,000 ballots on four crowded cores, the pools for arithmetic took 55% of all CPU during the mix. Additions,
doublings and square roots were half of that with IFMA. With AVX2 they were 82% of a profile of the arithmetic alone.

## How it was measured

`cargo run --release -p parmix-crypto --example ballot_costs ROWS WIDTH` gives one thread's CPU for each step, and weights the steps as a
round of nine servers does. The Zen 5 host had a load of 90 to 240, and one binary's times moved by a fifth from run to run. So two builds always ran
at once on one core. Each figure is one run with AVX2, and the best of two or three with IFMA. Code that had not changed differed by up to
a tenth in a short step, and 2% in a long one. No whole round was timed.

## What each change gains by itself

µs a row, before and after.

| change | step | IFMA | AVX2 |
|---|---|---|---|
| The sort moves a point and its root as one aligned cache line, in the backend's registers | permute, 55,555 rows of 6 points | 6.96, 5.85 | 26.0, 24.3 |
| Public sums have up to 70,000 terms and 13-bit digits. A ring of 64 copies replaces a copy for each bucket | check, the same | 5.95, 5.58 | 30.0, 29.3 |
| Combining divides by windows of five bits, and encodes doubles | combine, 20,000 rows of 6 | 28.7, 25.5 | not measured alone |
| **Wide rows have two blocks, multiplied out** | prove, 2,222 rows of 35 | 110, 46.7 | 338, 171 |

A long sum takes about 20 MB on each thread, where it took 8. All four together, for a whole round's arithmetic:

| rows | IFMA | AVX2 |
|---|---|---|
| 55,555 of 2 points | 185, 168 | 591, 574 |
| 55,555 of 6 points | 413, 391 | 1,534, 1,453 |
| 2,222 of 35 points | 2,615, 1,870 | 9,241, 7,738 |

### Two blocks

[Eight blocks](shuffle-blocks.md) save 60 bytes a row against two, which is 5% of a row of 35 points. We had measured two blocks as no cheaper,
but that was by Toom–Cook, which makes every exponent long. Multiplied out, a point needs one table, one long term and one short one, since the middle
diagonal is never sent. There is also nothing to evaluate or interpolate, and 3 diagonals to decode in place of 15.

So version 4 uses two blocks from 16 points of plaintext on. The argument is the same. The rule travels with a track's key, so no caller can forget it.
Two proofs of one shuffle with the same nonces and different challenges would reveal the permutation, so the other shape draws other nonces.
For six points we counted 7% less CPU for 28% more bytes, and left them.

## The roofline

µs for a ballot of 2 and 6 points, at 3.2 GHz. It counts only the multiplier, at two instructions a cycle: 25 cycles for eight products with IFMA, and 72
with AVX2. The AVX2 column is the IFMA count scaled by that ratio. The measured figures have a division in every batch, and a busy neighbour on the core.

| | IFMA roofline | measured | ratio | AVX2 roofline | measured | ratio |
|---|---|---|---|---|---|---|
| re-encrypting and sorting | 41 | 71 | 1.7 | 118 | 252 | 2.1 |
| proving | 64 | 177 | 2.8 | 184 | 618 | 3.4 |
| checking | 86 | 211 | 2.5 | 248 | 754 | 3.0 |
| decrypting | 43 | 99 | 2.3 | 124 | 405 | 3.3 |
| in all | 234 | 559 | 2.4 | 674 | 2,028 | 3.0 |

## What failed

| idea | outcome |
|---|---|
| AVX2 additions and doublings on four lanes at a time, with the carry inside the product | 1,525 against 1,513 µs, which is noise. We had expected 5 to 8% from fewer moves. The code is [a patch](../bench/results/avx2-by-halves.patch). |
| An opaque branch after each row of the AVX2 product, against its 34 spills | 40% slower. |
| Four square roots abreast with IFMA, in place of two | 370 against 372. |
| Telling glibc to keep freed memory, in `parmix verify` on 100,000 ballots | 10.36 s of CPU against 10.27. The kernel's part stayed 0.48. |
| Longer digits were to take a seventh off AVX2's sums | A check gained 2%. |

## Not built

Gains are by count, of the arithmetic.

| option | gain | why not |
|---|---|---|
| Split the nonce vector at bit 128, so that the exponents stay short at all 16 nodes and its high half needs only 8 | 3% | Its fixed cost loses below about 6,000 rows. |
| Fold the columns with a challenge before the diagonals | 10% at six points | A new format, and one more step that no paper has. |
| Scale the shares, so that combining never divides | 2 to 5% | A new format. |
| One sum for each layer in the auditor | 15% of its checks | Time ran out. It needs a second pass to name a culprit. |
| Scalars in lanes | under 5% with IFMA, by profile | Time ran out. |
| Decode the padding of short comments once | 2% | Nothing for full comments. |

The nodes' other threads took about a third of the CPU in that profile, with no function of theirs above 2%. Much of it goes with time and not with ballots.
