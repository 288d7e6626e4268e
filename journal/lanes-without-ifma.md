# Lanes without IFMA

2027-01-04. In force.

## The problem

[Eight lanes](eight-lanes.md) needed AVX-512 IFMA. On an AMD EPYC without it (Zen 3, 3.2 GHz, 32 virtual cores), a round of
200,000 took 45 to 50 s against 17 s. By `parmix-lab bench`, work on public points was 3.3 of the 5.3 ms that a ballot cost there,
and a decompression alone 5.1 µs. All figures below are from hosts of that kind, unless they say otherwise.

## The field

AVX2 multiplies 32-bit integers, four at a time. It also has fused multiply-adds on doubles, and two of those give both
halves of an 86-bit product. We wrote three fields in a throwaway program. ns for four elements, carries included, on one
core, from the best runs:

| | multiply | square |
|---|---|---|
| ten integer limbs, as in dalek's AVX2 backend | 43 | 26 |
| twelve doubles, so short that no product needs splitting | 64 | 38 |
| **six doubles with split products**, row by row | **28** | **19** |
| the same, column by column | 32 | 78 |
| the same, row by row, in assembly | 24.5 | 18 |

Six limbs won, and spilled the fewest registers. Assembly was not worth its `unsafe`. We tuned the first two less than the third.
Floating point in a verifier needs an argument: the crate's notes show that every rounding is recovered exactly. The bounds
have the same shape as the integer field's, so both have the same two types, and the same tests.

## One source for two fields

Intrinsics are safe only inside a function that names the processor's features, and a generic function cannot name them by
a type parameter. A trait would need `unsafe` in each method, and a macro around whole files would hide them from rustfmt.
So each backend compiles `curve/` as a module of its own, and defines an alias for the attribute with `macro_rules_attribute`.
One `unsafe` block is left. With IFMA, on a busy Zen 5, decoding, sums and halving were within 4% of before, in both directions.

## One core

| µs | dalek | AVX2 |
|---|---|---|
| decode a point | 5.1 | 1.27 |
| a term of 128 bits | 2.4 | 1.2 |
| a term of 253 bits | 4.1 | 2.35 |
| multiply and encode | 34 | 20.5 |
| verify a row of a shuffle | 106 | 42 |
| combine a row | 371 | 179 |
| claim a row | 84 | 29 |

The first four are from the `costs` example, and the rest from `parmix-lab bench`. Halving takes four square roots, which is as much
as the one of dalek's that it would replace, so it is used only with IFMA.

## The whole round

Arithmetic of our own stays only if a round gets 1.5 times cheaper. 200,000 ballots, `bench/run.py lanes`, off and on in
turn with one build: `3dd8c8a` just before its last rebase.

| | off | AVX2 | ratio of the means |
|---|---|---|---|
| CPU a ballot from cutoff to result, ms | 7.05, 6.76, 6.79 | 4.41, 4.62, 4.27 | 1.55 |
| cutoff to result, s | 46.3, 44.6, 44.6 | 29.9, 31.3, 29.0 | 1.50 |
| verifying the record, s | 9.1, 8.9, 8.9 | 4.8, 4.9, 4.1 | 1.95 |
| the largest server, MiB | 517, 521, 543 | 495, 534, 494 | |

So it stays, narrowly: the cheapest run without it costs only 1.46 times the dearest with it. The 20 s and the 2 ms are still
missed. By `parmix-lab bench`, shuffling and decryption shares are now nearly three fifths of the work, and they stay with dalek.

One round of 600,000 took 102 s and 5.2 ms a ballot, and `parmix verify` 15.3 s and 1.4 GiB. The host's virtual cores waited
314 s for real ones in that run, and 0.3 to 3.4 s in those above. Carried on to 2.4 million, `parmix verify` would take 61 s by
this run, and 49 to 59 s by the others. We did not run that size, so the target of 60 s is neither met nor missed.

## What lost: longer digits

`6ed71ba` chose the digits' length by the length of the sum, up to 11 bits, and gave AVX2 sums 32,768 terms instead of 4,096.
A term of 253 bits fell from 4.5 to 3.6 µs with all cores busy, and verifying a row from 42 to 37 µs on one. Rounds did not
notice: 4.54, 4.68 and 4.30 ms a ballot against 7.01, 7.37 and 6.71 without lanes, a ratio of 1.56 where we had 1.55. The
largest server grew from about 510 to 730 MiB. The next commit removed it.

## Wrong guesses

- We expected 14 ns a multiplication, since the processor does start four floating-point operations a cycle (we checked).
  Even assembly took 24.5. We did not find out why.
- We tuned on one core. With all 32 busy, a decoding takes 2.45 µs instead of 1.27. Probably two virtual cores share one
  real core, and vector code leaves its neighbour no gaps. The figures for one core promised a round 1.63 times cheaper.
- The first version inlined every product, and its sums took 40% longer than with `product` as a function (on a busy
  Zen 5). Squares are the opposite: as a function they raised a decoding from 1.27 to 1.6 µs or more.
- One binary took 29 ns a multiplication in some runs and over 40 in others. The compiler was spilling vectors to a stack that it
  had not aligned, and `product` now makes it do so. That gained about 5% in sums. Busy neighbours may explain the rest.

## Why it can be trusted

- The field's tests against big integers, the comparisons with dalek and the fuzz target run for every backend that the
  processor has. `make test` runs the tests of `crates/crypto` with the best backend, with AVX2 and with none.
- The fuzz target made 28,745 comparisons of both backends in 121 s, on Zen 5, and found no difference. That is a short run.
- We broke the new field in 17 ways, and the tests noticed 16. The other moved the rounding constant so that the largest columns
  round to twice their unit. That is still exact and within the bounds.

## Not done

- Keeping a decoded layer from one check to the next. By count it saves a quarter of a server's decodings in checks, about 3% of
  a round, for 230 MB a layer at 2.4 million.
- Choosing quorums with whole Lagrange coefficients. By count it saves at most 3%.
- Nothing was measured on Intel processors, or on Zen 2. Intel's have fewer floating-point units, so the gain may be smaller.
