# A cheaper check of one's own proof

2027-01-10. In force. It follows [bug 1419](bugs/bug-1419-a-prover-checks-its-own-work.md) and [where-a-servers-cycles-go](where-a-servers-cycles-go.md).

**The target is missed.** 2.4 million were to be verified 1.7 times as soon as in 0.6.0, with no change to any proof. What was won is about a third of what bug 1419 has cost since.

## Where the time goes

300,000 ballots with full comments apart, with all nodes on seven cores of a crowded Zen 5, and the change below. Intake left the early work little time, so most of phase one came after the cutoff. The verdict took 50 s.

| of 276 s of CPU after the cutoff | s |
|---|---|
| checks of shuffles and claims: sums 29, square roots 16, the rest 23 | 68 |
| proving, of which secret sums 19 and the prover's own check about 5 | 35 |
| re-encrypting and sorting | 22 |
| shares, combining and other decoding | 38 |
| the auditor | 30 |
| writing blobs, most of it zeroing fresh pages | 10 |
| sockets, consensus, the runtime and the lab, of which little grows with the round | 73 |

Additions, roots and doublings are half of the jobs' time, and no other function has over 6%. So 1.7 times needs fewer products.

## The change

A prover verified its proof as a checker does, with two sums for each column. A fault is no liar, so it now adds up each row, and makes two sums in all. [The notes](../crates/crypto/src/shuffle/notes.md) say why every fault still shows.

`ballot_costs` on one thread with IFMA, three runs in turn. The host's speed swung by half, so proving is given as a multiple of re-encrypting in the same run. Proofs and plaintexts had the same digest.

| rows × points | before | after | |
|---|---|---|---|
| 60,000 × 2 | 2.17, 2.15, 2.25 | 2.36, 2.17, 2.09 | **no gain:** adding up and normalising a row costs what one sum saves |
| 30,000 × 6 | 1.49, 1.55, 1.60 | 1.26, 1.24, 1.26 | a fifth of proving, or 5% of the comments' arithmetic |

AVX2 was not timed. By count it gains the same. Verifiers do as they did. The test of constant time passes.

We had counted on half of the cost, at either width. What is left of it is the repetition of the scalars, the rest of the verifier, and decoding both batches again.

## Not built

| idea | why not |
|---|---|
| Checkers fold columns with secret weights, and keep the folded layer for the next step | Weights of 40 bits cost 17 operations a point, and a sum costs 11. Even used twice, that is no gain by count |
| Check only the first column against the input, and the sums by a second secret sum | Cheaper only from six points on, and two arguments in place of one |
| Count the early seal's lead back from the cutoff, now that the closing period can be 5 minutes | 4.5 → 4.25 shuffles after the cutoff in a long vote, and nothing with a period of 10 s. It changes the manifest that a standing plan gives |
| Make short scalars without reducing them | 1% of the jobs. It needs a deprecated feature of dalek |

## What stands in the way

The products, as [counted before](where-a-servers-cycles-go.md#the-roofline). Doubled points, masks made ahead and the relayed proof each change a format or give up a defence.
