# The second verifier

2027-01-04. In force. The part on version 3 is of 2027-01-05.

One verifier that shares its state machine and its proofs with the servers cannot notice a mistake that they share, and
nothing showed that the specification was enough to write another. `verifier/` was written from `docs/spec.md` and `vectors/`
without reading any Rust or TypeScript. Where the text was silent, `parmix verify` was run on hand-made records to find out.

Version 2 was done the same way. The formats' authors had kept a copy up to date as they went, which made it no second opinion. That
copy was set aside unread, and the verifier of version 1 was brought forward from the text.

## What the specification of version 3 lacked

Chains, short blocks, packed plaintexts, constituencies, rules, the embargo and marks were again written from the text alone. The Python passed
every vector and gave the expected verdict and signers for all 363 records of the corpus, on the first run of each. **No record was found
that one verifier accepts and the other refuses,** and no error in a format or a rule. These were unclear, and are mended:

| gap | settled by | now in |
|---|---|---|
| Whether `apart` needs a *common* question. A local one will do, and the track `answers` then carries only the leading bit. | `vectors/tracks.json` | 3.4 |
| Whether the answers' record of an aborted round, whose "result is the round's", holds the comments' accepted shuffles. It does not. | a hand-made record | 4.1 |
| `parmix verify --json` gives a receipt more fields than the text listed. A test that compared the whole object failed on that. | the program | 4.3 |
| With too few inputs "either is `null`", but one case has an empty `pool` and no `tracks`. Forms in vectors have sorted fields, which a manifest refuses. The tag behind `batches.json` was not given. | the vectors | `vectors/README.md` |

The new hand-made tests hold both verifiers to a result with three constituencies that was worked out by hand, to 37 manifests at the edges of
the new fields, to each rule of marks and of the embargo, and to every cut of a short entry but the right one. They also show what 4.3 admits: where
a quorum has certified a comment that is no point, or has the wrong length, the whole record fails and the answers' record is right.
Thirty faults put into the new Python, such as an embargo that ends a millisecond late, each failed a test.

Once, outside the tests, 300 random rounds were made in Python with up to five constituencies, late members, marks, rules, spoiled rows, an embargo or strict
secrecy. Of these, 51 had too few inputs, 80 pooled some constituencies and not all, and 102 had a remix. Rust accepted the result that Python computed for all 472 records, whole and short.

A rehearsal leaves no answers' record. Starting one of its nodes again on a free port failed, since `parmix fetch` goes to the manifest's addresses, and
the old port may by then be another test's. So the test keeps the rehearsal's nodes up with a fault that never comes, and fetches both records from them.

The tests now run the Python in their own process, and remember the deals that it has checked: its start took 0.4 s and a small record's deals 0.8 s, for
each record. `verifier/verify` itself is still run on a real record. On three cores of a busy host, `test_edges.py` went from 54 s to 8 s.

## What the specification of version 2 lacked

The Python gave the expected verdict and signers for all 232 records of the corpus, and passed every vector, on the first run of each.
It also accepted a rehearsal with three liars, comments apart and strict secrecy, and the demo's record. **No record was found that one
verifier accepts and the other refuses.** These are mended:

| gap | what was found | settled by | now in |
|---|---|---|---|
| **An error:** the key's receipt had the tag `0x03` | 3.7 says 1. A client written from 3.6 would have refused every key. | `vectors/round.json` | 3.6 |
| Whom to name for a false proof in a submission that is also late, replaced or a second one | By the order of 3.5, Python named the member. Rust names nobody. Python now does the same. | hand-made records | 4.3 |
| Which of two invalid entries in one block is reported | Python reports the first. Rust reported one that does not decode before an earlier false proof. Either is now allowed. | a hand-made record | 4.3 |
| One block that publishes both tracks | Both kinds of record would have the same log. Both verifiers take it for the whole round's. Honest servers cannot make one. Since version 3 the log's first line says which kind it is. | a hand-made record | 4.1 |
| Whether `en-GB` and `en-gb` are distinct languages | They are, for both. | a hand-made record | 3.2 |
| A verifier was said to need 3.16 | It does not. | 3.16 itself | Part 3 |

The second and third rows describe what the Rust does, where no vector said. They change who is named, never whether a record is right.

The hand-made tests were ported, and now make their own deals and multi-block proofs. Those of complaints and acknowledgements went with
those statements, and tests of deals in parts took their place. New ones cover wordings, changes, extensions, exposures, both tracks
and strict secrecy. Noting which refusals fire shows that the tests break every requirement in `state.py`, `mix.py` and `roll.py` but one:
a coin share with no keys, which cannot come before the refusal for too few inputs. Untried on both: more than 128 nodes, and quorums
that overlap too little.

Once, outside the tests, 416 random boards with two tracks were made from true and false offers, vouches, accusations, exposures and
confirmations. Both verifiers gave each the same verdict and signers. Rust also refused each of 6,754 statements that Python's state
machine had refused along the way, and named the same server.

When the host ran out of processes, the Python reported that and then hung at its exit, waiting for workers that its pool had
abandoned. `cores.py` now ends them.

## What the specification of version 1 lacked

It had no error in any format, equation or rule. The Python passed every vector, and gave the expected verdict and signers for
all 147 records of the corpus, on the first run of each. The gaps were at the edges, and are mended:

| gap | what was found | now in |
|---|---|---|
| No exit codes, options or JSON output | They were only in `--help`. The first guess, that a false receipt is one more failed check, was wrong: the record stays `valid`. | 4.3 |
| A receipt needed "the round published, and its entry among the inputs" | In that order, proof of two boards would pass for "aborted". Being an input is checked first: exit 3, not 5. | 4.3 |
| Which JSON numbers are "the same integer" | **The one disagreement on a record.** Python took `-0` in `result.json` for 0, and Rust refused it. Both refuse it now, and `11.0`. | 4.2 |
| `null` for a field that does not apply; a byte order mark | Refused. | 4.2 |
| Hidden files, links, pipes | Hidden files are extra files, links are followed, and a pipe is a missing file. | 4.1 |
| The order of the "other vouchers" | Ascending. | 4.3 |
| Who signed bytes that a server signed but that do not decode | Nobody is named. | 4.3 |
| An entry after the ending, in the same block | It fails `entry`, not `ending`. | 4.3 |
| Upper-case hexadecimal in the manifest | The one form did not mention it. Refused. | 3.2 |
| libsodium's traps beyond the top bit | A product that is the identity is reported as an error; its Ed25519 refuses signatures that ZIP-215 accepts. | 1.1, 1.3 |
| `board_log_hash`, the size of weights, the length of `first_assigned` | Not described. | `vectors/README.md` |

## What the corpus of version 1 lacked

Noting which refusals fired showed that the corpus breaks only 16 of the 36 requirements in `state.py` and `mix.py`. On the other 20,
the two verifiers could have differed unseen. `tests/test_rules.py` and `tests/test_edges.py` forge boards in Python, with their own
deals, complaints, coin shares and offers, and hold both verifiers to the same verdict and signer. They found no difference.

## Tallies

When an output's offer gained its tally, the Python was again written from the text alone. It never parses a tally: it encodes
its own count and compares. It agreed with the vector, the corpus and a real round on the first run. The text had no error, and
now also says that options have no length before them (3.8), that a tally of 0 bytes or of exactly the limit is well shaped (3.9),
whose plaintexts a voucher counts (3.10), and that a node's sum trusts a voucher where a verifier's does not (4.3).

`tests/test_tallies.py` makes whole published rounds in Python, with shuffles that change nothing and so are short to prove. It
gives both verifiers 20 forged, malformed and non-canonical tallies, each once accepted and once accused, and lengths on both
sides of the limit. They did not differ. Six faults put into the Python, such as a limit off by one either way, each failed a test.

## Choices

- **Group arithmetic.** PyNaCl 1.6.2 has no ristretto255. The system's libsodium would need root to install. `rbcl` carries
  libsodium 1.0.18 in a wheel, and is used only for that. It leaves a temporary copy of the library on each import, which
  `sodium.py` removes. Versions are pinned, but not hashes.
- **Signatures.** libsodium first, and ZIP-215 in plain Python for what it refuses. Every vector is also run through the plain
  Python alone.
- **No batching.** Each equation is checked as the specification writes it, so the code can be read beside the text, names the
  equation that fails, and cannot share a mistake in random weights. Nothing faster was tried.
- **Cores.** Forked workers take 256 submissions, or one offer, at a time. A round with one batch has only 2T + 3 offers, so it
  keeps only that many cores busy while proofs are checked.

## Speed

On one 32-core host that had other work, so only CPU time means much. The record is
`parmix-conformance record DIR --inputs 10000`: nine servers, T = 3, width 5, nine batches.

| | CPU | a ballot |
|---|---|---|
| `verifier/verify`, two runs | 118 s, 117 s | 11.8 ms, 11.7 ms |
| the same for version 1 | 115 s, 103 s | 11.5 ms, 10.3 ms |
| `parmix verify`, dev build | 3.3 s | 0.33 ms |

Deals are checked outside the workers, one after another. With seven of them, even the smallest record of the corpus takes 1.4 s.

2.4 million was not run. Scaled, it is 7 to 8 hours of CPU. On 32 cores, 72 shuffles make three waves of about 5 minutes, and the
serial part adds 2, so about 20 minutes; on a four-core laptop, two hours. In version 1 a worker held 930 bytes a row on a batch of 20,000, so
about 250 MB each at that size, beside some 1.5 GB for the board and the sets of members and randomness.
