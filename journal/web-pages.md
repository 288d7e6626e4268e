# One file for each page

2027-01-04. In force for how the pages are built. Servers no longer serve the ballot page: see [hosting-the-pages](hosting-the-pages.md).

**The problem.** A member must trust the script that encrypts their ballot, so others must be able to host it and compare
it. It also has to load on a phone, and `cargo build` has to give a server with its pages and without Node.js.

**Options**, compared on paper:

| option | why not |
|---|---|
| the Rust client as WebAssembly | one implementation in place of two, so the vectors would check nothing; and a second toolchain |
| a page, a script and a style sheet | three hashes to compare, and a cache can mix two versions |
| built by `build.rs` | `cargo build` would need Node.js, or silently lack the pages |
| one HTML file, committed | chosen |

The file's own policy names its script and style by hash, and forbids every way of turning a string into markup. A node
copies that policy into a header, and narrows connections to the manifest's servers. Those URLs are written by servers, of
which some are dishonest, so only plain origins get in. A test rebuilds in another folder and compares every byte.

The ballot page is 106 KB and the public page 35 KB, uncompressed, with both languages. There is no framework: the whole
need was one function that makes an element. Failover is written by hand too, as its rules are ours.

**Speed.** `npm run bench` in `web/`: Chromium slowed four times, width 5, 15 fresh pages, eleven nodes. It ran on one 32-core
host with a load average near 300, so an idle one should do better. We tuned nothing.

| wait | median | range |
|---|---|---|
| encrypt, prove and draw the review | 263 ms | 163 to 551 |
| cast, until the receipt is checked | 476 ms | 355 to 1,068 |
| open the link, until the key is checked and the form drawn | 2,475 ms | 1,708 to 3,170 |

**The first server.** A credential holds the round's id and no address. A page from a node asks that node. For a static
copy, the trouble is a first server that is down before the page knows of any other. Building addresses into the page would
give each round its own hash. But a manifest can come from anywhere, since the id checks it, so it lies beside the page as a
file. Nothing helps if the page's own host is down, except a second address on the letter.

## Opening in place of casting

The test is Benaloh's: the device commits to a ciphertext, and only then learns whether it is to be cast or opened. The
commitment is a code that a person can compare. It has 120 bits, because a cheating device needs only a collision between
an honest ciphertext and a false one, which at 80 bits would cost it 2⁴⁰ tries.

The code covers the *unsigned* encryption, and the page signs only when it casts. Otherwise anyone who saw the QR code could
cast the ballot that it reveals.

Our first receipt check took a file and no link. Reading it over, we saw that a cheating device could save the genuine
receipt of another member. With the link, the page now says whose receipt it is. What remains: a dishonest page chooses where
its QR code leads, so the member has to look at that address.

## Drawing the anonymity report

Bits mean nothing to a member, and on a logarithmic axis a crowd that was halved looks almost whole. So the plot is linear,
from zero, in ballots, for the worst sender. In a test round of 964 ballots that was forced into nine batches, an attacker
who knows 90% leaves a crowd of 47 where a perfect shuffle leaves 97. That is half the bar, and only one bit in 6.6.

Result bars all share one scale and keep the ballot's order. Ranked questions show first preferences and say so.

## The record as one download

A tar header needs a file's length before its content. Blobs have theirs on the board, but `board.log` exists only as blocks,
so a node makes it once to measure it, and keeps the number. With 23,097 ballots, from a node that held only part of the
record, 66 MB took 1.3 s the first time and 0.2 s the second, and the node's peak memory rose by 5 MB. Unpacked, it was the
same as the record that the rehearsal had fetched. A download that breaks cannot resume, so `parmix fetch` suits a large round better.

## Testing

A browser test that races a real cutoff would fail on a busy machine. These rounds stay open for two hours, and the test
closes them by moving every node's clock. All of `make test-web` took 128 s when confined to two cores of the loaded host.

We removed or weakened nine checks, one at a time (the quorum's order, T+1 refusals, the receipt's bytes, the key's kind,
ZIP-215 and others), and the unit tests failed each time. One is peculiar to JavaScript: `servers["1"]` is `servers[1]`, so
without a check of the type, one liar could have counted as four.

Not tested: Safari, Firefox, a real screen reader, a real camera. No native speaker has read the French.
