# With hundreds of constituencies, the wait was the auditor's

2027-01-10. In force. It follows [no-bundles](no-bundles.md). **The mend is not timed,** and the aim for 400 constituencies is missed even if it gains all that it can.

## Where the time went

One run of each, under a profiler, on an idle 32-core EPYC without IFMA, in the dev profile, with nodes and the auditor 40 ms apart. The commands are rows 1 and 4 of [version-5-on-one-host](version-5-on-one-host.md), and the second had a window of 5 s.

| seconds from the seal | 200,000 in 400, on 32 threads | 20,000 in 1,000, on 7 |
|---|---|---|
| the result | 29.4 | 44.0 |
| the auditor's verdict | 44.5 | 97.2 |
| the aim | 20 | 60 |
| the servers' CPU; the auditor's | 805; 118 | 251; 42 |
| the limit, if that CPU filled every thread | 29 | 42 |

We had expected the servers' overhead for each task. But they kept the cores about 85% busy until the result. After it **the auditor checked 130 proofs a second, on half a core,** for 53 s.
It had twelve blobs in flight, which suits blobs of 25 MB. A small proof has two blobs, and each took a round trip of 45 ms: that is 133 a second.

## The mend

A blob of one piece now counts as a sixth of a long one, so the downloader's own limit of four requests to a node decides. By count that is 400 proofs a second, where the servers accepted about 230. Sixteen small checks may run at once, in place of four.
If the auditor then keeps up, the rows take about 33 and 48 s. **That is an estimate.** A test holds that more than sixteen blobs are asked for at once.

Also, a message's statements have one signer, whose key now has one term in the check of their signatures. That check was 5% of the nodes' CPU. The gain is not measured.

## What stands in the way

With 400 constituencies it is arithmetic: about two thirds of the samples are in the curve's kernels, and the comments' track has more of those than all 800 small tracks. Without IFMA, 20 s needs a third less CPU in all.

With tiny tracks the profile is flat. 5,000 ballots in 250 constituencies, on three busy cores with AVX2, in seconds of 107:

| | |
|---|---|
| the jobs: 46 ms a track, whatever its size | 23 |
| planning, which is held to a sixteenth of a core | 9 |
| hearing statements, of which signatures 5.6 | 9 |
| consensus, votes and applying blocks | 11 |
| allocation | 7 |
| sockets, switches and the runtime, with 20,000 downloads; and the lab's own polling and delays | the rest |

No part is worth more than a tenth. One request for many short blobs would be the next step, for servers and auditors alike, and needs no change of the record.
