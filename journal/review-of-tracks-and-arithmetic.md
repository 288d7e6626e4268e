# The two tracks, the pages and the arithmetic, checked independently

2027-01-05. In force.

A reader who had written none of this code went through it as an attacker with three of nine servers, the network and 40% of the
members. It was mostly reading, in under an hour. It is no audit and no proof.

## Found and fixed

| severity | hole | fix | test |
|---|---|---|---|
| High, in an unusual round | `strict_secrecy` allowed any number of witnesses. With ten beside nine servers, three servers and the witnesses are a quorum. They could certify a key of their own, which the ballot page and the checker would both take, and read the ballots. | Every quorum must hold an honest server, so nine servers may have nine witnesses. Asking for servers' votes in the key's certificate would not do: an honest quorum may lack them. | `even_with_strict_secrecy_t_servers_and_the_witnesses_are_no_quorum` |
| Medium | Once two honest operators had consented to an extension, three liars could complete it, keep it from the board, and show it to members. One answer was enough for the page to promise the later time. | The page follows an extension only if T + 1 servers hold it. If its first answers disagree, it asks every server, so liars cannot hide one either. | "T servers can neither announce an extension that they alone hold, nor hide one" |
| Low | Three liars and one honest server that is cut off from the board could make the checker say that a stolen link was unused. | The checker calls that answer final only after the seal. | |
| Low | As static files, the members' pages could be framed unless their host added a header. | They refuse to run in a frame. | "neither page works inside another site's frame" |
| A weak test | The attacker of `linking.rs` never used one track against the other. It passed even when a server permuted both tracks alike, which gives away every vote. | A fourth strategy applies the comments' permutation to the answers. | `a_server_that_permuted_both_tracks_alike_would_give_the_answers_away` |

The false key was found by reading, and its test is of the new rule: the attack was not played with real nodes.

## What held

**Tracks.** A share, an endorsement and a shuffle each name their track's key and batch, and use only its key columns. So none can be
replayed in the other track, or open it. A false output gets only a random sum of rows of its own track decrypted. No abort is valid once
the answers are mixed. A confirmation covers the coin and the track's shuffles, and is journalled for each track.

**Pages.** No server's code runs on a member's device. The key, receipts and refusals are checked against the round that is built in.
"Closed" and "not open" take T + 1 servers, each asked once. Nothing is sent without a press on that visit. A credential follows the
member's id. But for the witnesses above, the README, `explain`, the public page and the guides say truly who can read a ballot.

**Changed fault tests.** The shared judge has every rule of the two that it replaced, and is stricter about refusals. The browser tests
are as strict as before, but had lost two checks: an opening with a false randomizer, and frames. Both are back.

**Arithmetic.** The limb bounds and carries of both fields were worked out again, and hold. The only `unsafe` that ships enters a backend whose
features were detected. Ties among 96-bit sort keys put a permutation of 2.4 million rows within 2⁻⁵⁴ of uniform. Masks are reduced from
512 bits. The weights of batched signatures and proofs depend on every byte of them, and the batched rule is that of ZIP-215.

Valgrind cannot run IFMA, so a release build was disassembled with `objdump`. Its routines for secrets have no gather, and never move a
lane mask into the flags.

**Bayer–Groth with blocks.** Each verifier equation was derived again. The zero argument, the single value product and the diagonals were
also compared with Swiss Post's implementation. The differences are those that [the notes](../crates/crypto/src/shuffle/notes.md) list. Every
challenge follows the whole statement and all of the proof before it. A row can change places with the padding only if its plaintext is the same.

**The cache of square roots.** A cached root is used only if its square times the radicand is 1, and its sign cancels. Every other test of an
encoding still runs. So a liar who makes two batches share an entry costs time, and changes no verdict. Only public batches are cached.

## Left

- With `strict_secrecy`, three servers that dislike the answers can hold back the comments for good. The answers' record stands, and
  nodes verify it. [The two tracks](two-tracks.md#the-answers-before-the-comments) says why this stays.
- A liar that gives a false time makes a ballot page send to four servers at once, as it does near the cutoff. Three liars can so
  multiply the requests at the peak by four. Believing only T + 1 would let them hide the cutoff from a device with a slow clock.
- In the IFMA code, the compiler reloads some values from the stack under a secret lane mask. The addresses are fixed.
- The taint test shuffles 37 rows, so it reaches neither more than two blocks nor the code that divides work among threads.
