# Hints: one store for the square roots

2027-01-10. In force, with [a stricter rule for asking](where-a-servers-cycles-go.md#hints-on-links-have-still-shown-no-gain). **Its gain is by count, and [the one small comparison](why-servers-idle.md#what-was-changed) showed none.**

**The problem.** Square roots are 16% of the servers' CPU after the cutoff, and 29% of the auditor's. Three wishes looked like three features: decode phase two's input before the cutoff, send roots with a blob,
and stop decoding a layer twice. The third was news. The cache of roots has 85 MB on a server of 1 GiB, where one step's layers take 270 MB, and 224 MB in an auditor, where they take 614 MB. So by count
both found most roots twice.

## The design

A blob's **hints** are its points' roots, in the blob's own layout. One store holds them by the blob's name, and a job puts them into the cache just before it decodes (`crypto/hints.rs`).

| who writes them | when |
|---|---|
| a shuffle's author | as the gate releases the output, and never for a draft |
| a checker or an auditor | after a check, if the output is dealt to other batches, or the cache holds fewer than twelve such layers |
| a committee of phase two | before the cutoff, for the early parts that it has fetched |
| a download | see below |

Decoding tests each root, so the store may lose or garble anything. That makes it a ring in a nameless file, with no hash, sync, lock on its content, or cleaning up after a crash. It grows to 2 GiB,
only while the disk has room for the whole record besides. A batch under 1 MiB has no hints.

| option | why not |
|---|---|
| A larger cache | 270 MB more on a server that has 1 GiB, and 614 MB more in an auditor. |
| A cache keyed by a batch's first point, so that the early parts are a prefix | It serves only the first wish, and keeps the roots in memory for minutes. |
| Hints inside the pieces of a blob | Pieces are checked by hash and passed on, and hints need neither. A slow link could not decline them. |
| Half a root, by a lattice | A root is `a/b` with 128 bits each, and `b` gives `a`. But the sender's half gcd costs more than a root. |

## Who asks

The study's rule was 600 Mbit/s for each core, at which a hint comes sooner than its root is computed. That treats the link and the cores as one queue. They work side by side, so what matters is whether the link has room.

- **A server** asks the author once the blob is whole, if that took less time than its cores need to shuffle it, and under half a second. If hints fill the link, blobs slow down and the asking stops.
- **An auditor** asks for the checks that wait for its cores, while fewer than six blobs are on their way. One that keeps up with its link never asks. Nor does one that keeps no record, since it was promised that little disk will do.
- No job waits for a hint, so a liar's false or missing hints cost the test of each root, and their bytes.

Shares and plaintexts have no hints yet. By unit costs those would halve a combination, and take a third off a claim: a few percent of the servers' CPU.

## Phase two's parts before the cutoff

A committee must be known while the late batches are not. Its place on the ring had followed the batch's number, and its weight the batch's size, and both depend on the late inputs. They now follow the early batches.
If a server's stated speed changes between the seals, some parts were fetched in vain. If the work is dropped, all were, but before the cutoff and at the lowest priority.
