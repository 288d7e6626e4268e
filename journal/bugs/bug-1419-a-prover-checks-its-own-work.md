# Bug 1419: a miscalculated proof and the right one gave away a secret

2027-01-10. In force. Fixed in part.

**How it showed.** A review of the shuffle argument found it by reading. Nonces follow from the secret and the statement. If a fault changes a proof, and the server later makes the right one, the same masks meet two challenges. For a shuffle that gives the whole permutation. Only the journal stood in the way, and it can be lost.

It was worse than the review said. Decryption shares, endorsements and shares of the coin are in no journal at all, and a restarted server makes them again. There the pair gives a key share.

**A check alone is no fix.** A review of the design pointed out that a fault in one nonce gives a proof that *holds*, with a new challenge and all other masks unchanged. A deal was checked before it left, and had that hole.

| option | what it catches | cost |
|---|---|---|
| Verify before release | not a wrong nonce | one check |
| Prove twice and compare | not a permutation or a factor that changed in memory before both | one proof |
| Shuffle twice from the start | all passing faults, and no lasting one | a whole shuffle, 5.4 µs a row |
| No shuffle in a begun attempt after a lost journal | no share or deal, and nothing on a disk that was rolled back, since that node does not know of its loss | no CPU, and a server fewer for each restore |
| Fresh nonces each time | all | other bytes, and two offers convict an honest server |
| **Repeat only the scalars, and verify** | any fault that does not strike twice in the same way, and any that makes the proof false | 1.9 µs a row |

**Fix.** Every nonce of the shuffle enters a response, and the verifier's equations fix the points once the responses are fixed. So the prover runs again with its points copied from the first proof, compares, and then verifies. Nearly all of a proof's time is in its points, so the check is most of what this adds.

- Proofs about a key share are small, so they are made twice and verified.
- A deal is made twice, and verified as before.
- An Ed25519 signature is made until two in a row agree.

A server that finds a fault logs it, and leaves the job to others. No proof's bytes change, and `vectors/` still pins them.

**Cost.** `ballot_costs`, on one core with IFMA, old and new in turn on a busy host, in µs a row:

| rows × points | prove, before | after | all cryptography of a round, before | after |
|---|---|---|---|---|
| 60,000 × 2 | 3.2 | 5.1 | 104 | 122 |
| 30,000 × 6 | 8.7 | 13.4 | 391 | 429, if the other steps stay as they were |
| 1,000 × 2 | 7.5 | 9.4 | 195 | 210, likewise |

So the mix takes 8 to 17% more CPU, and each step's latency grows by one check. A prover also reads its input a second time. A deal takes 47 ms in place of 22, with nine servers and five points.
[A cheaper check](../a-cheaper-check-of-ones-own-proof.md) has since won back a fifth of proving with six points, and nothing with two.

**Tests.** `crates/crypto/src/faults.rs` flips a bit in each nonce and challenge in turn, and changes the secrets in memory. Whatever leaves must be the right proof, or share no nonce with it.

The first version failed the test of constant time, which I had not run. The verifier now ran beside secrets, and freed an enum whose padding valgrind takes for one. That padding could really hold bytes of the stack, so the enum went, and the test is as it was.

**The board's votes.** We had written that the consensus library signs those, once. But it does so through a scheme of ours, which holds the rejoin guard. That now signs until two in a row agree, by the same function. It costs one more signature for each vote, and so two a view. `no_vote_that_a_fault_has_changed_leaves_the_node` strikes each making in turn. The handshakes between nodes still sign once, but never the same message twice, since each has fresh keys.

**Left.** A signing key that is damaged in memory signs wrongly twice alike. An output leaves before its proof, so a miscalculated one, beside the right one after a lost journal, can show where the damaged rows went. Holding it back would put every proof on the critical path of the mix. None of this was played on real processes.

**No test shows it.** It takes a faulty processor.
