# A smaller record

2027-01-05. In force. It replaces what [two-tracks](two-tracks.md) says of the answers' record being the board up to one block.

**The problem.** The record of 2.4 million ballots was 7.1 GB. The answers' record needed no comment's blob, but its blocks still held every
encrypted comment, and a browser must download that record to audit it. Plaintexts were published as whole points, most of them padding.

## What the record consists of

Bytes a ballot, with nine servers, one issuer, a full turnout, 14 questions and comments of up to 140 bytes. 35% of members write one, of 64 bytes on average.
`bench/record_size.py` measured a verified round of 10,000 ballots ([the run](../bench/results/record-size.csv)). "Before" follows from the fixed lengths of the old format.

| part | whole, before | whole, now | answers, before | answers, now |
|---|---|---|---|---|
| the roll | 32 | 32 | 32 | 32 |
| submissions, in their blocks | 361 | 361 | 361 | **233** |
| the answers' eight layers | 512 | 512 | 512 | 512 |
| their proofs | 160 | 160 | 160 | 160 |
| their plaintexts | 32 | **7** | 32 | **7** |
| the comments' eight layers | 1,536 | 1,536 | | |
| their proofs | 160 | 160 | | |
| their plaintexts | 160 | **34** | | |
| in all | 2,953 | 2,802 | 1,097 | 944 |
| **scaled to 2.4 million** | 7.09 GB | **6.72 GB** | 2.63 GB | **2.27 GB** |

The table leaves out what does not grow with the turnout: 1.5 MB of deals and statements, and 3 to 5 KB in each proof, which made the proofs 183 and 198 bytes in that run.
It also leaves out 96 bytes for each block, which is 8 MB for four blocks a second over six hours.

So the two savings are 5% of the whole record and 14% of the answers'. **Our wrong guess was that they would make the answers' record small.** 71% of it is the eight
layers and their proofs, and no encoding touches those. A browser that audits 2.4 million answers in 20 minutes still needs 15 Mbit/s, where it needed 17.5.

## Leaving the comment out of a submission

Three things take in a ciphertext: the proof's challenge, the signatures, and the block's leaf. Each must do without the comment's points.

| option | verdict |
|---|---|
| Sign and prove only the answers' columns | Unsound. Whoever relays a ballot could add a mark to its comment, and find it in the output. |
| Put the comment's hash in the submission | 32 bytes more in every block, and a second thing that must agree with the first. |
| Hash the comment's columns as one piece | The cheapest to hash. But a block is decoded without its manifest, so each submission would have to say where its comment begins, and every client's offsets would move. |
| **Hash the ciphertext as a chain, from its last point** | Any last columns can give way to one link. No byte of a submission moves, and the cryptography needs no notion of a comment. Local questions needed no change. |

**Non-malleability.** The challenge took the ciphertext by its hash, and now takes it by its chain. A chain from a fixed start is a Merkle–Damgård hash: two
ciphertexts with one chain give a collision of BLAKE3, or a preimage of zero. So the challenge still binds the whole statement, which is what Bernhard, Pereira and Warinschi's
result for ElGamal with a proof of knowledge needs. The proof is the same one. Copies and replays are refused by the proof, the member and `C₀`, and a short submission has all three.

**Two forms of a block have one name,** and that was the danger. We found two attacks while designing it.

- Had the chain begun at the last word, a short entry would have been a whole one with the same leaf. A peer could have handed a node the short copy of a final block, which
  would have passed its hash and then failed to apply. So a whole chain begins at zero, and a reader says beforehand which form it reads. With a comment of one point
  the two forms even have the same length; a test covers that.
- Every cut gives the same root. One node could have served a wrong cut, and the auditor would have announced that the quorum had certified a malformed submission. So the
  cut is checked when the block is decoded, where a failure counts against that node alone.

**An invalid point in a comment** cannot be seen from its link. Nodes check whole submissions, so such a block takes a dishonest quorum. The whole record is then wrong, and
the answers' record right. We accept that: the answers are exactly those that the members signed, no verifier accepts other answers, and a false shuffle of the comments has
the same effect. The alternative was to admit such a comment and mix it as spoiled, so that all verdicts agree. Every server would then have to test and replace points after the cutoff, for
the sake of a board that is already broken. `verify` says what it has not checked, and the corpus has both records of such a board.

**The answers' record has only the short form,** so it has only one verdict. A whole log that stops at the answers now fails `ending`. The answers also get their own
record when the round ends in the same block, or is aborted, since a reader of short blocks cannot fall back on the whole one.

The price is that `verify --known` needs the whole record: it names inputs by the hash of all their bytes.

### What the chain costs

A node that restarts hashes every input, and that was half of its replay. Nanoseconds for one leaf of width 6, on one core with AVX-512, the best of 200 passes:

| leaf | ns |
|---|---|
| before: one hash | 590 |
| the comment as one piece | 710 |
| the chain, a submission at a time | 1,080 |
| the same, with a block's chains interleaved | 1,110 |
| **the same, in vector lanes** | 375 |

We had guessed that four more compressions would not matter. They would have added over a second to a restart that already missed its target, so a block's chains now share
BLAKE3's lanes. That entry point of the `blake3` crate is public but not documented, and a test compares it with the plain hash. We did not time a restart again.
Authenticating a submission takes its chain twice more, one at a time.

## Plaintexts

Each point is now a length and its bytes up to the padding. The comments in this run are distinct English sentences, since the lab's 21 phrases would flatter a compressor. Each batch was compressed by itself.

| bytes a ballot | answers | comments |
|---|---|---|
| whole points | 32 | 160 |
| **without their padding** | 7.0 | 33.5 |
| whole points, `zstd -3` | 5.7 | 14.9 |
| whole points, `zstd -19` | 5.3 | 12.9 |
| whole points, `xz -9` | 5.0 | 13.0 |
| without their padding, then `zstd -19` | 5.6 | 11.5 |

A compressor would save 23 bytes more: 0.8% of the whole record, and 0.2% of the answers'. But its output is not unique, and a verifier tells a false output from the true one by
the blob's hash. Every verifier would also need its decoder, and a bound on what that may produce. Ours is a dozen lines, has one form, and gives a length that the board has fixed.
If every member fills their comment, a row takes 151 bytes, and one that is spoiled on purpose can take 165 where it took 160.

The counter's low byte stays, though an honest one follows from the text. Finding it takes four decodings a point, and a comment need not use the least one.
