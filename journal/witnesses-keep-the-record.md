# Witnesses count when a key is retired

2027-01-10. In force.

A key was retired on the word of M − T servers, so three liars left three true copies of the record, and with 2T + 1 servers one. [We had shown](bugs/bug-800-copies-when-a-key-is-retired.md) that no threshold does better, and the proof was right. Its premise was wrong: it counted only servers. Witnesses have always copied and verified the record too, but could not say so.

| rule | true copies with T liars, 9 + 2 | 3 + 1 | can T silent nodes keep the secrets alive? |
|---|---|---|---|
| M − T servers (version 4) | 3 | 1 | no |
| a quorum of the board, M − T of them servers | 5 | 2 | no |
| **all nodes but T** | 5 | 2 | no |
| all nodes | 8 | 3 | yes |

The two middle rules agree on the usual boards. The third is one number, implies M − T servers by itself, and does not lean on how the board's quorum is rounded. By the old argument, now over all n nodes, n − 2T is the best that can be had.

**The form.** A witness signs the same `Archived` statement, with its number as a node. A new kind of entry would have needed its own pool, gossip and rule in two verifiers. The price is that a field called `server` can name a witness, for this one statement.

**The cost.** A witness with `mirror` off, or with no room, now counts among the T faults. With both witnesses so, two lost servers keep the secrets until an operator acts, where it took four. `SecretOverdue` says so. The guide already asked the same disk of a witness.

Records of version 4 keep their rule, and the corpus has a case for each difference. `known_issue_800` now passes as it stood. The other tests of retiring needed one more word each, since the small round has a witness.
