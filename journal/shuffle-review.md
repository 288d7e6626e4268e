# Review of the shuffle argument, and of the cryptography around it

2027-01-04. In force.

An independent reading of `crates/crypto`, Part 1 of `docs/spec.md` and `crates/protocol/src/state`, with a look at how
the server's worker and the record's verifier call them. It is one short review, and no audit or formal proof.

**It found no way to forge a proof, to learn a permutation from the record, or to have a single ballot decrypted.**
No format changed. It found one claim that was too strong, one gap in the tests, and one in the written argument.

## Sources

| source | read? |
|---|---|
| Bayer and Groth, Eurocrypt 2012 | **The abstract only.** The text was not available, so the section numbers that `shuffle/notes.md` cites are unconfirmed. |
| Swiss Post's *Cryptographic Primitives* specification | **No.** The PDF was not readable. |
| Swiss Post's Java implementation of it, from public copies of mixed versions | Yes: prover and verifier of `ShuffleArgumentService` and `SingleValueProductArgumentService`; of `MultiExponentiationArgumentService`, all but the verifier's last comparison. |
| Groth 2003; Gennaro, Jarecki, Krawczyk and Rabin; Bernhard, Pereira and Warinschi; Cachin, Kursawe and Shoup | No. What is said of their subjects is from memory and from derivation. |

So the comparison is with a restatement of the paper, and each equation was also derived again by hand. Someone who has
the paper should still compare the two.

## The shuffle, equation by equation

| the restatement, at m = 1 | here | verdict |
|---|---|---|
| `c_A` commits to the permutation; challenge `x`; `c_B` commits to its powers, permuted | `c_a`; independent 128-bit `e_i`; `c_b` | Sound. Modulo multiples of `Y`, the errors `C'_i − C_{a_i}` are fixed before `e`, and one that is not zero survives all but one value of its weight: 2⁻¹²⁸ a try. |
| The product of `y·a_i + b_i − z` is that of `y·i + xⁱ − z` | (V3), with `e_i` | The same. Equal `e_i` do no harm, since the `i` differ. |
| `ã` opens `x·c_a + c_d` | (V1) | The same, with the commitment to `−z` moved to the left. |
| `x·b̃_{i+1} − b̃_i·ã_{i+1}` opens `x·c_Δ + c_δ`; `b̃_0 = ã_0`; `n ≥ 2` | (V2), from `p̃_{−1} = u` | Sound for every `n ≥ 1`; see finding 3. |
| `a` opens `c_A0 + x·c_A` | (V4) | The same. |
| `E_1 = C`; `E_0 + x·E_1` is an encryption of `b·G` plus `Σ a_i·C'_i`; `b` opens the `c_B` | (V5), with no `b` | Sound: two answers give `Σ b_i·C'_i − ρ·Y = Σ e_i·C_i`, for the `b` that (V4) binds. `E` follows from the responses, so it needs no mask. |

- **Completeness.** Each equation was expanded, and the prover's indices followed through `p`, `δ` and the chunks.
- **Zero knowledge.** Given the challenges, a simulator draws `c_a`, `c_b`, `c_Δ` and all responses but `p̃_{n−1}`, and solves
  for `c_d`, `c_δ`, `c_φ` and `E`. The distribution is exact. With one row, `p̃_0` is public and there is no permutation to
  hide; with two, `δ_0` masks the one secret product; with three, `δ_0` and `δ_1` mask the two.
- **Shared randomness.** One `τ̃` for all columns forces one `ρ_i` a row. Hiding needs independent `Y_j`: each has an honest
  dealer's polynomial of its own, and the proofs of knowledge keep others from cancelling it.
- **Fiat–Shamir.** Round, key, slot, input, output and `c_a` precede `e`; `c_b` precedes `y` and `z`; all else precedes `u`.
  `n` and `w` are fixed by the digests. Every field has a fixed size. Code and specification agree.
- **Generators** are hashed to the group, under tags that nothing else uses.
- **Batching.** The weights of (V1), (V2) and (V4) are full scalars drawn after the whole proof, and the six folded
  coefficients are right. Columns of (V5) are checked one by one.
- **Nonces.** Two statements share none, since the private transcript starts from the digest of the slot, key and input, and
  each draw extends it. For two challenges, see finding 4.

## The rest

| part | what was asked | answer |
|---|---|---|
| Proofs about logarithms | Are bases and images hashed? Can a nonce meet two challenges? | They are. It depends on all that the challenge does. |
| Submission | Can a related ciphertext enter, or a victim's `rG` be taken first? | No: both need `r`. The proof binds round, key, member and every column. |
| Deals | Rogue keys, long polynomials, a box key related to an honest one? | Stopped by the proofs and the fixed length. Pads take in the recipient's number. |
| Complaints | Can one open an honest share, or exclude an honest dealer? | No. It reveals `b·E` for an `E` whose logarithm the accused knows. |
| Acknowledgements | Can one cover a deal that its author never saw? | No. A server reviews only after dealing has closed, and the set then only shrinks. |
| Coin | Can the proposer of the seal steer it? | No. It needs an honest share, which follows the seal, and every quorum gives one value. |
| Shares | Can errors cancel? | The weights follow the share. Columns are separate. |
| Claims | Can a liar offer a member's `rG` as `A`, and have it endorsed? | The state machine takes any `A`, but an honest server endorses only the claim that it computes from a fully mixed batch. The verifier computes it too. |
| Distribution | Can a shuffler cut its output at other places, and still pass on the concatenation? | No. The state machine fixes each part's length, and both blob readers check length with digest. |

Tried as well: `decrypt::combine` with all 126 quorums of four out of nine, on a batch full of identity plaintexts, which
are the awkward case for batched compression. All gave the right bytes.

## Findings

1. **The permutation is left in freed memory.** curve25519-dalek's variable-time multiplication frees its scalars' digits
   unwiped. An allocator that copied freed blocks recovered 4,000 of 4,000 positions from the commitment `c_a`. The test
   `no_secret_is_left_in_freed_memory` passed, because it looks for plain copies. *Done:* the test is named for what it
   shows, and the notes state the leak. *Not fixed:* the same process holds the round secret, which gives more, and
   retiring a round needs the node stopped. A multiplication of our own should wipe its digits. Keep servers from swapping
   and from dumping core; the program does neither for itself.
2. **No test checked the prover's masks.** Three changes that break zero knowledge (`δ = 0`, `φ = ρ`, `r_Δ = 0`) each passed
   every test but the pinned vectors, which a deliberate change of the prover would regenerate. *Done:*
   `every_secret_of_a_shuffle_has_a_mask_of_its_own` recovers every mask from real proofs of 1, 2, 3 and 8 rows, and requires
   that none is zero or repeated. It fails for all three changes.
3. **The notes argued (V2) as if the `p_i` were committed.** They are not, so that showed only completeness. *Done:* the
   notes give the induction, with error `(n + 1)/ℓ`.
4. **A miscalculated proof and a right one together reveal the permutation,** as with any deterministic nonce. With the
   tests' model prover and one output point changed, 50 of 50 positions came back. It takes a hardware fault or a changed
   prover, and then the loss of the journal of releases. Hashing more into the nonces would not stop a fault in the last
   commitment. *Done:* the notes say that any change to a proof's bytes needs a new protocol version.
5. **The prover cited notes on side channels that did not exist,** and called its multiplication the one variable-time step,
   though it also reads memory at secret positions. *Done:* the shuffle's notes list both. Timing was read, not measured.
   Key shares, box secrets and Schnorr nonces meet only constant-time multiplication.
6. **Encoding time depends on the ballot.** Ten pieces that differed in one byte took from 1 to 9 tries. Someone who can time
   a member's device closely learns a little. *Left:* `encode` says so.
7. **A complaint can lose the race with the key.** Once `ack_by` has passed, 2T+1 acknowledgements fix the key at once, so
   a cheating dealer can leave M − (2T+1) honest servers with no share. T faults still leave T+1 holders, but with no slack.
   *Left:* it is the design's rule. Leave ample time between `deal_by` and `ack_by`.
8. **Keys on the roll are not checked for small order,** so anyone could sign for such a member. *Left:* only the issuer
   can put one there, and the issuer could vote for that member anyway.
