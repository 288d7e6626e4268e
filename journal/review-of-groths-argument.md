# A second reading of Groth's argument found no forgery and no leak

2027-01-10. In force. It reviews [groths-argument](groths-argument.md), [fewer-products](fewer-products.md) and [hints](hints.md). The reader is a model that wrote none of them. **It is no substitute for a cryptographer's review.**

**The verdict: the old prover may go.** It is no fallback, since no verifier takes its proofs in version 5. First store the corpus's rounds of versions 3 and 4 as fixtures,
and have `vectors/shuffles.json` and the wide test of version 4 read their proofs. The old verifier's other tests use the prover in `tests/suite/model`.

## The paper is still unread

A search gave the abstract and the first page of three copies, and one more implementation, in Rust. Like libTMCG it has our messages, long masks and no retry.
The reader remembers the same range check from the paper, and a remark that a non-interactive prover can take about 20 bits of slack and try again. That is a second memory, and no source.

So the [notes](../crates/crypto/src/shuffle/notes.md) were worked through again, and compared line by line with the Rust, the Python and the specification. All four agree.
The notes ask whether another argument may stand in for Groth's known content. It may: steps 3 to 5 use only that `a` and `σ − μ` are what they should be.

## The one gap, mended (1030)

The self-test at start-up ran none of the three operations on scalars in lanes. With one constant of theirs spoiled, a process started, and made a proof that failed.
A server on such a machine would be blamed. Restored without its journal on a sound one, it would also answer other challenges with the same nonces.
The self-test now runs them, and that process stops at its start. The constant was spoiled by hand, and no mutation keeps it.

## The conditions of the design's review

| condition | enforced by |
|---|---|
| One mask never meets two challenges | A type within a try, since `Masks::respond` consumes them. Tests across tries, slots, inputs and shapes, and pinned bytes on four backends |
| … across restarts | The gate's journal, with two mutations. **After a lost journal, only by right arithmetic:** no prover checks its own proof |
| … across versions | The round's id and the tag. That a changed prover gets a new version is a rule, of which the pinned vectors remind |
| The round, batch and server are in the transcript, and `ρ` depends on the input | Tests. No transcript can be made without its round |
| No masks in the input's order; a failed try is wiped, and takes constant time | No such copy exists. The taint test has a retry. It was read here, and not run |
| One bit a try is public | The taint test. `c_a`, `c_μ` and `E` of a failed try are declassified too, and are uniform |
| Equal rows and columns | `Rows::alike`, and a test each for `verify` and `Cascade` |
| The retry is tested | With narrow masks, and now with real ones |
| Timeouts allow for a retry | **Nothing.** It costs a third of a shuffle, and lateness blames nobody |
| Endorse only a released batch; never accept `A` | Types: the worker needs an `AcceptedMix`, and `endorse` takes the batch |
| One share serves every quorum, and its proof binds `Δ` | Tests, now of all 126 quorums |
| "Least" is cached by whole points | `without_repeats` compares words, and a test |
| Endorsing before offering: requests, rations, the combiner's checks | Not built. Shares are signed and proved as before |
| `γ` comes from the system, after the blobs | **Neither a test nor a type.** `Cascade::push` takes any bytes. Its one caller in the product is right, and a constant there would fail no test |
| Each column and product argument is checked | Tests |
| A failed cascade blames nobody before each step is checked | `Cascade`'s error names no step, and `run_in_turn` falls back on `run` |

## What was tried

| suspicion | result |
|---|---|
| A ballot hides in the padding | It can change places only with a row that holds nothing |
| `σ` overflows its 20 bytes, or a lane overflows | `σ < 2¹⁵⁶`. The prover has at most 33 terms of the 64 allowed, and a limb stays below 2⁶³·⁴ |
| A liar's hints change the prover's `E`, and so its challenge | No. The only wrong hint that passes is the opposite root, and decoding ignores the sign. **New test,** with the output's roots too |
| A shuffler's hints show how a point was computed | They are the even roots, which `assert_roots_are_right` pins. Since hints are sent, **secrecy now rests on that test** |
| A liar's blob with the ends of a cached batch draws out that one's roots | It can, if the liar knows both ends. Those of a draft or an unsent share are unknown, and plaintexts follow public shares |
| Two jobs of a pair prove one shuffle | They get the same bytes, and the gate releases one digest |
| The production path skips the retry | No. A search of a minute and a half found a slot of 1,021 rows that fails its first try. **New test** |
| Row numbers of three bytes, which every full batch has, were in no test of the crate | They work. **New test** |
| A cascade's weights of 206 bits were tested on four rows | They work on 6,100, and a tag that the next server takes off is found. **New test** |
| With `γ = 0` a server replaces every ballot | It is refused. **New test** |
| The Python verifier has met only four blocks in the vectors | It accepted 7, 30 and 32 blocks, with 31 rows of padding, and the proof after a retry. Run once, by hand |
| Hostile bytes panic | None found by reading. Every length follows from the batch, and is checked first |

Three mutations were each caught by one new test, and by none of the 108 older ones of that suite: no retry at 155 bits, two bytes for a row's number, and no test of `γ`.
