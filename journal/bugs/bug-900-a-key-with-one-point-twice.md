# Bug 900: the library took a key with one point twice

2027-01-10. In force. The fault below was mended, as far as a test of bytes can. Fixed in part.

**The problem.** A program with one ElGamal key called `PublicKey::from_bytes(Y ‖ Y)` for a wide ballot. A row is re-encrypted with one factor for all its columns, so the difference of the two columns did not change, and gave the whole permutation. The proof verified. Nodes make their own keys, so no vote was affected.
The project did the same in six places, for timing: `preflight`, the capacity check, the lab twice, and two unit tests.

**The kind.** Any known linear relation among `G, Y₁ … Y_w` gives such an invariant. `Y₂ = −Y₁`, `Y₂ = 2Y₁` and `Y₂ = Y₁ + G` (secrets that count up) are as bad as a repeat, and `Y = G` leaves the plaintext in the open.

| option | why, or why not |
|---|---|
| Refuse equal points | It misses all the others |
| Only `keygen` makes a key that can shuffle | It is the only complete fix, but members and auditors get the key as bytes, and the example of 0.5.0 shuffles under `from_bytes` |
| A proof with the key | Knowledge of each secret does not show that they are unrelated |
| One factor for each column | It doubles every ciphertext, for a mistake that no node can make |
| **A private type, with three ways in** | Chosen |

`PublicKey` is made only from `Independent` points. Those come from the sums of deals, from a hash (`stand_in`, for timing), or from bytes that pass a test.
The test lists `a·Y + b·G` for each point, with `a` from ±1 to ±4 and `b` from 0 to 16, and the multiples of `G` alone. Any repeat is a relation. That is 136 additions and a batched encoding for each point, so it grows with the width and no faster. Sums of three points would need its square, and are not tried.

The deals' sums are not tested. One honest dealer makes them independent, and with none the dealers know the key anyway. So no rule of the record changed.

**What stays.** A relation with a large factor cannot be seen. Nor can rows of textbook pairs be told from wide rows. The documentation of `PublicKey`, of `shuffle` and the crate's README say both.

**A wrong guess.** The test's first "independent" pair had the secrets `0x0101…` and `0x0202…`. The check refused it, rightly.

**Tests.** `a_key_whose_points_are_related_is_refused`, and the mutation `related-key-is-taken`. `the_group_and_its_encodings` read `G`, `2G` and `3G` as keys to show that they are points. It now lets `RelatedKey` pass there, and the vector file is unchanged. Two unit tests of the shuffle use `stand_in`.

**Still open on 2027-01-10.** The library accepts a key whose points are related by a large factor. Expected to fail: `known_issue_900`.
