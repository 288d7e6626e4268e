# Groth's argument proves a shuffle twice as fast

2027-01-10. In force from version 5. It replaces [Bayer and Groth's](shuffle-proof.md), with [its blocks](shuffle-blocks.md), which older records keep. [A second reading](review-of-groths-argument.md) found no fault in it. **No cryptographer has reviewed it.**

## The problem

Proving was 24% of the servers' arithmetic after the cutoff, and checking 31%. [The kernels](tuning-the-arithmetic.md) are at the processor's limit, so only fewer products help.
Bayer and Groth's prover has two secret terms of 253 bits for each point of a batch, and evaluates the batch at 16 nodes.

## The options

| | for each point | bytes a row | |
|---|---|---|---|
| Bayer–Groth, eight blocks | two terms of 253 bits, and the evaluations | 20 | the old one |
| Bayer–Groth, one block | one term of 253 bits | 96 | too long for thin links |
| Terelius–Wikström | by count, more CPU in all | 180 | and its permutation is fixed before the input |
| Groth, masks of 208 bits | one term of 208 bits | 30 | no retry, but only within 2⁻⁶⁰ of uniform |
| **Groth, masks of 155 bits** | **one term of 155 bits** | **24** | exactly uniform, with a retry for one proof in 1,000 |

155 bits are twelve digits of 13 in the verifier's sum, where 253 are twenty. The [relayed proof](relayed-proof.md) would save more, and stays a prototype.

**Nobody here has read Groth's paper.** A search found its abstract and first page again, and no more. So [the notes](../crates/crypto/src/shuffle/notes.md) hold the whole argument as our own.

## What it gains by itself

µs of one thread's CPU a row, from `ballot_costs`. Each figure is the median of three runs, old and new in turn, in the test profile. The host had a load of 130 to 250 on 32 threads,
so differences under a tenth mean nothing, and under a fifth with AVX2. [The runs](../bench/results/fewer-products.csv).

| rows × columns | prove, IFMA | prove, AVX2 | check, IFMA | check, AVX2 |
|---|---|---|---|---|
| 66,000 × 2 | 7.9 → 4.0 | 23.8 → 13.0 | 2.6 → 2.0 | 8.0 → 7.3 |
| 66,000 × 6 | 16.2 → 7.0 | 63.2 → 22.5 | 5.8 → 5.4 | 26.6 → 21.3 |
| 500 × 2 | 22.9 → 7.8 | 51.8 → 24.4 | 5.0 → 3.6 | 12.9 → 11.3 |

That is a fifth of the servers' arithmetic after the cutoff. The price is 4 bytes a row, or 64 a ballot with comments apart: 2.3% of the record. A proof of 500 rows has 48 bytes a row, where it had 29.

## Where it differs from the prototype

- **`E` is a sum over the output.** The prototype summed over the input, which needs the masks in the input's order too. That copy is as secret as the permutation, and now does not exist. Nor must a draft keep its input.
- **There are `√(N/16)` blocks, and not `N/1024`.** By count a block costs prover and verifier about 0.35 ms, and a row of a block about 10 µs. The prototype's rule left 500 rows with two blocks and 85 bytes a row. We timed no other rule.
- **The verifier keeps commitments as lists of factors,** and multiplies once at the end. The prototype had a second copy of the product argument, with the responses folded in by hand. Now both arguments share one, and no block costs a multiplication of its own.
- **`ζ` is summed in the input's order.** The factors were drawn a second time in the output's order, which was a twentieth of re-encrypting the answers.

## The review's conditions

| condition | held by |
|---|---|
| One mask never meets two challenges | `Masks::respond` consumes them. Nonces hash the whole transcript, with the shape, and the try: `a_prover_that_starts_again_draws_every_nonce_afresh_and_sends_only_its_last_try`, and the mutation `two-shapes-share-nonces` |
| The transcript has the round, batch and server, and `ρ` depends on the input | `a_proof_holds_in_no_other_slot`, `any_other_slot_key_secret_or_input_gets_unrelated_randomness` |
| Masks and failed tries are in constant time and wiped, and one bit a try is public | the taint test, with a prover that starts again; `no_plain_copy_of_a_secret_is_left_in_freed_memory` |
| Input and output have equal rows and columns | `the_output_must_have_the_rows_and_the_columns_of_the_input` |
| The retry is tested with narrow masks | `neither_the_responses_nor_the_number_of_tries_depend_on_the_permutation`, and the mutation `prover-never-starts-again` |
| Timeouts allow for a retry | A failed try repeats about a third of a shuffle's work, and a server may be three times as slow as the median. No test forces one in a node |

A failed try's commitments and `E` are made public to the taint test, since the challenge hashes them. They are uniform, and never leave.

The second verifier was written from the specification alone, and passed every vector at the first try.

## What went wrong

The argument was merged switched off, to wait for that verifier. But the default of a bare key had changed, and five forgeries and one honest record of the corpus take such a key. They failed until the switch. We had run the corpus only with it on.

## The old prover is deleted

The twelve records of the corpus that needed it are in `vectors/old-versions`, and two tests read stored proofs. Storing only the proofs would have taken 200 KB in place of 9 MB.
But any change to the test's parties would then have broken those records, with no prover to mend them. No new case of version 3 or 4 can now go past its first shuffle.
