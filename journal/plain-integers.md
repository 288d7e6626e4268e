# Plain integers

2027-01-05. In force.

## The problem

A processor without AVX2, such as any ARM server, ran dalek's serial code, at 15 times the cost of IFMA. We believed that most of our gain
lay in the algorithms of `curve/`, and not in the vectors. So we put `curve/` over the field of `fiat-crypto`, which is proved in Coq.
The target was 1.7 times dalek's speed for the arithmetic of the mix, and we would have removed the backend below 1.4.

## The result: 1.65 times, which misses the target

We had no ARM machine. Both were timed on one crowded Zen 5 host, built for the x86-64 baseline with
`RUSTFLAGS='--cfg curve25519_dalek_backend="serial"'`, and chosen with `PARMIX_SIMD=plain` and `off`. The steps are those of
`parmix-lab bench --width 1` and `--width 5`, with 22,222 rows, but timed by CPU time. Each figure is the least of nine runs for dalek and of six for plain,
made in turn ([all runs](../bench/results/plain-integers.csv)). Every run's shuffle, proof and share were compared with stored bytes.

| µs a ciphertext | times | dalek, 2 points | plain | dalek, 6 points | plain |
|---|---|---|---|---|---|
| shuffle and prove | 8 | 160.9 | 102.4 | 388.5 | 274.3 |
| verify a shuffle, roots cached | 24 | 30.7 | 13.6 | 91.2 | 46.7 |
| verify a shuffle, no roots cached | or 24 | 31.4 | 31.0 | 92.1 | 83.5 |
| make a share | 4 | 52.1 | 47.3 | 220.3 | 90.4 |
| verify and combine four shares | 1 | 86.0 | 71.8 | 418.0 | 340.1 |
| check the plaintexts | 4 | 16.5 | 8.4 | 65.2 | 35.8 |

| ms a ballot, comments apart | dalek | plain | ratio |
|---|---|---|---|
| with roots cached, as `parmix-lab bench` has them | 9.2 | 5.6 | 1.65 |
| the same, from the worst runs | 12.7 | 7.5 | 1.70 |
| with no roots cached for any verification | 9.3 | 6.9 | 1.34 |

A real checker has to decode at least the output afresh, so **a real mix lies between 1.34 and 1.65**.

## Our wrong guess

The algorithms are worth less than we thought. A field product costs about 16 ns on either side, and a long sum or a mask needs only
a fifth fewer of them than in dalek. The gains that remain are the cached roots (0.36 µs a point against 4.2), short secret weights (6.0 against 13.0),
and several secrets for one point (87 against 197 for five). The bottleneck is the product itself: additions, doublings and square roots take
three quarters of the time. Scanning 32 entries for a secret lookup takes another 8%.

**Short sums are slower than dalek's**, since all eight lanes are computed, however few are needed. With 16 points, a public term costs
23 µs against 8.6, and a secret one 53 against 14. The two are level at about 500 points. So a small batch of signatures or of members' proofs
costs up to a quarter of a millisecond more to check. We did not measure intake as a whole.

## What we tried

| option | result | |
|---|---|---|
| An addition and a doubling of its own, whose sums stay loose | One carry in an addition, where the shared formula would need five. Counted, not timed. | kept |
| Products as calls, as in dalek, for less code | 7.35 µs a public term against 6.51 | dropped |
| A loop over the lanes in place of `array::from_fn`, which did not inline a square | 3.05 µs to decode against 3.97 | kept |
| Doubling only one lane at the end of a public sum | 23 µs a term of 16 against 31 | kept |
| Tables of 16 entries, or entries packed into four words | About 6% of a secret sum each, by estimate. | not built |

## How it is checked

The backend computes on no limb itself, so the types `Tight` and `Loose` hold all its bounds. It passes the comparison with dalek, the vectors and
the taint test on x86-64. `make check-arm` runs the first two as aarch64 code under qemu. **Nothing tests that the ARM code runs in constant time.**

A 32-bit processor gets the ten-limb field of `fiat-crypto`. Forced on x86-64, that gave dalek's bytes for a shuffle and a share, and the crate
passes `cargo check` for wasm32. No regular test covers it, and it has not been timed against dalek's 32-bit code.
