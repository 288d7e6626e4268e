# Testing that the proofs refuse lies

2027-01-04. In force.

**The problem.** A flipped byte in a batch or a commitment changes the challenges, so several equations fail at once. Tests of that
kind still pass when a verifier has lost one of its checks.

**Options.** Hooks for cheating in the real prover would have put dishonest paths into the code that servers run, and a slip of format
would sit on both sides unseen. Instead the tests hold a second, naive implementation of the specification, in
`crates/crypto/tests/suite/model`. Its honest deals, submissions and shares must equal the crate's to the byte, and its honest
shuffle must verify. It has the same author as the crate, so it catches slips and not misunderstandings.

For the shuffle, it doubles one plaintext. The vector `b` that then satisfies (V5) is no permutation of the challenges, so the forger
uses it as far as it can and switches to the true permutation at the one equation that it gives up. The model's verifier confirms
that exactly that equation fails. The same forgeries are in `vectors/`, for other verifiers.

**Deleting each check.** `scripts/delete-each-check.py` removes one check at a time and runs the tests, without the pinned vectors
and the random edits. All 46 deletions were noticed on the first run. Removing (V1), (V2), (V3) or (V4) failed exactly one test, the one
with these forgeries.

Dropping a field from a transcript is noticed differently. The attacks that choose a value after its challenge use the model's
transcript, so they still fail against the weakened crate. What notices is the comparison with the model. The attacks are there for
the day when both are weakened together.

**Fuzzing.** Thirteen targets ran for 30 s each, 2.0 million inputs in all, and found nothing. That is a brief run. At first the
target for batches managed 9 inputs a second; with one rayon thread in place of 32 it managed 156. Since random bytes rarely get
past the first point, each input also serves as a list of edits to a valid message.

**Uniformity.** Pearson's test covers all 120 orders of five, each row in each place for 300, and the 24 orders that real shuffles
of four ciphertexts decrypt to. The first is also run on two classic wrong shuffles, and must refuse them.

**What the tests missed.** The independent review showed that nothing checked the prover's masks, and that the test of wiping
cannot see a secret that dalek has rewritten as digits.
