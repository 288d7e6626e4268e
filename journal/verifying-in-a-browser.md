# Verifying in a browser

2027-01-05. In force. It adds to [verifying-in-a-gigabyte](verifying-in-a-gigabyte.md) and [hosting-the-pages](hosting-the-pages.md).

**The problem.** "Anyone can verify the result" meant anyone with Linux, a terminal and gigabytes of disk. A member has a browser. We wanted
50,000 ballots verified in a minute on four cores, and the answers of 2.4 million in 20 minutes and 2 GB, by the verifier that we already have.
[The benchmarks](../docs/benchmarks.md#in-a-browser) have the result. The figures here are from one crowded 32-core host, unless they say otherwise.

## Four cores with no shared memory

Threads in WebAssembly need two headers that a plain static host may not send, and that a file on disk cannot have. So the workers share nothing.
These options were compared on paper.

| option | why not, or why |
|---|---|
| Each worker is a whole verifier, with a share of the work | Each would hold every input, 450 MB at full size, and the page's script would add up the verdict. |
| Jobs that carry their keys, slots and claims | A second description of every check, to keep in step with each change of format. |
| Helpers follow the board too, over a store that forgets | Chosen. A job is an offer's name and some bytes, and a helper calls the functions that `parmix verify` calls. |

One worker holds the `Verifier`, which alone concludes. A helper can only say that its share of the entries is authentic, or whether one proof holds. If it
says no to entries, the verifier checks them itself, and so names the same flaw as ever. If it says nothing, nothing is proved and nobody is blamed.
The price is that every worker reads every block and checks every deal. The deals take about two seconds, which is nearly all of a tiny round's time.

A helper follows one batch down its steps, where each input is one that it has just decoded. When it runs out, it takes the middle of the longest
stretch that is left. The board is read to its end before any proof, so the page cannot follow a round that is still running.

## The arithmetic

WebAssembly multiplies 32-bit numbers, but not two of 64 bits. Each figure is the least of many runs, made in turn, in Chromium 156 and then in Firefox 153.

| one product in the field | ns |
|---|---|
| five limbs of 51 bits, as on a 64-bit processor | 95; 63 |
| ten limbs, from `fiat-crypto` | 27; 28 |
| ten limbs in SIMD, written by hand | 17; 18 |
| the routine of `fiat-crypto` in a loop over eight lanes, which LLVM turns into SIMD | 17; 18 |

| µs a point | decode | term of 128 bits | term of 253 bits | product with a fixed base |
|---|---|---|---|---|
| dalek | 5.3; 7.8 | 3.9; 4.4 | 7.5; 10.1 | 24.8; 31.3 |
| our [plain backend](plain-integers.md) | 6.4; 6.8 | 3.1; 4.5 | 6.3; 7.9 | 18.0; 19.5 |
| that loop, which we kept (`simd/wasm`) | 4.8; 5.9 | 2.6; 3.3 | 5.0; 5.9 | 13.1; 13.7 |
| the same, with vectors forced to four lanes | 5.0; 5.4 | 3.1; 4.5 | 5.9; 7.3 | 14.3; 15.6 |

We had guessed that SIMD would gain nothing on x86, and that using it would mean a third field of our own to prove. Both were wrong: the compiler
matches the hand-written code from the proved one, if each limb of the lanes lies in a row. Its lookups are not in constant time, since a verifier has no secrets.
Our first build of it held no vector product at all. It was linked for size, which turns the vectorizer off. Linking for speed costs 0.4 MB.
Nothing but the benchmark would notice if a later compiler stopped making vectors.

## Memory

The workers' own memories come to 1.0 GB at full size: 570 MB for the verifier, whose store is sized once, and 120 MB for each helper. The rest is the browser's garbage.

| what becomes of a buffer once it is copied into a worker's memory | the page's process, at its highest in the first minutes |
|---|---|
| it is left to the collector | 1.6 GB |
| `ArrayBuffer.transfer(0)` | 3.2 GB: Chromium seems to keep the bytes, and no longer to count them |
| it is sent to a closed port | 1.4 GB; chosen |

Those runs read a saved record. From the nodes, a layer of blobs waits in the verifier too, which took it to 860 MB. Freeing the roll and the inputs' randomness after the board
brought that to 690. The whole browser still peaked at 2.25 GB, **which misses the target**. Next to try: reusing a few buffers for downloads and jobs, so that there is no garbage.

## Nodes that stall

The verifier judges bytes, so all that a node can take is time. A fixed timeout fails a member on a slow line, and a floor on the rate lets a liar
drip just above it. So a download that looks slow races a second node for two seconds, and whichever will end first goes on. Each win doubles
the time until the next race. On a simulated line where every node is slow, under 15% is fetched twice. The page never gives up by itself, since that would throw
away minutes of work. It says that it is waiting. A false proof is named at once, even while an earlier blob is withheld.

## The build

The module is 2 MB, or 0.7 MB compressed, and is written into the page, so that one hash still names all that the page does. It is committed, so `cargo build` needs no
WebAssembly toolchain. There is no `wasm-bindgen`: its tool would have to be compiled to match, and the boundary is three imports and four exports.
The target is WASI only because the library that counts ranked ballots reads a clock, which the bare target answers with a panic.

The compiler is Debian 12's `rustc-web`, since it comes with the source of its library. Debian replaces it every few months, and then stops serving the old one.

| what the tests could do | why not, or why |
|---|---|
| Always build again, and compare | Every commit would fail on the day that Debian moves, and on any other system. |
| Compare only a hash of the sources | It does not show that the committed bytes come from them. |
| Both: the hash always, and the bytes wherever the noted toolchain is installed | Chosen. Elsewhere the test warns that the bytes were not compared. |

The module holds no path and no line number. A build in another folder, with another `CARGO_HOME` and target folder, gave the same bytes. We had only x86-64 hosts to try.

## What it gave up

The ballot page links to the audit page, so the pages' hashes now depend on the checker's address, which they did not before. A dishonest ballot page
could link anywhere, so the link is shown as an address, to compare with the letter.

The whole corpus in two browsers takes about half an hour of CPU, mostly on deals. With fewer than 16 cores, `make test` tries only a part of it.
Not tested: Safari, a real phone, a real screen reader. No native speaker has read the French.
