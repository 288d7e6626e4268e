# An auditor that keeps up

2027-01-10. In force. It follows [where-the-time-goes](where-the-time-goes.md), and takes back the auditor's part of [hints](hints.md).

**The problem.** At 2.4 million the verdict came 6.3 s after the result. The auditor had up to 60 proofs waiting, yet only 34% of its machine computed: 27% was in the kernel, 16% lost to the host, and 22% idle.
Its profile had page zeroing third, after additions and square roots. It mapped each batch and each sum anew, left 3.6 GB of blobs in the page cache, and wrote 2 GiB of hints beside them.

**The roofline.** After the cutoff it decodes about five layers of 19.2 million points, and sums each once or twice: about 2,100 products a point, or 32 s of whole cores. That is 8 s on eight halves, and its sockets take 2 s more.

| change | gain | how it is known |
|---|---|---|
| Freed memory is kept. We tried three `mallopt` settings, and kept the nodes' [allocator](where-a-servers-cycles-go.md) in their place | With the settings: 7.5 to 1.9 s in the kernel, and 1.8 million faults to 160,000, for 660 MB in place of 477 | `parmix verify` on 400,000, two runs each in turn |
| No hints from the authors | Up to 1 GB less to fetch, and a route and 105 lines gone | Not timed by itself. A root costs 0.16 to 0.3 µs, and its 32 bytes 0.3 µs in the tunnels alone |
| A checked blob leaves the page cache | The next blob gets its pages | Not timed by itself |
| Anonymity reports are made when the coin is open, in nodes too | The nodes' result had waited 0.2 s for them | Not timed by itself |
| Those four together | **139 to 121 s of CPU; the kernel 27 to 16%; from the result to the verdict 6.3 to 1.8 s** | One round each |
| A whole layer's roots stay in memory if the machine has 4 GiB, and the hint file is freed after the verdict | From the last check to the verdict, 0.6 to 0.4 s. No CPU | One round each |

**Wrong guesses.** We took the 0.7 s after the last check for the anonymity report, and then for freeing the hint file. Each was a part at most, and 0.4 s are still not explained.
We also expected the `mallopt` settings to help the servers. In one round three servers had them and three did not, and their share in the kernel was the same.

## What stands in the way

The auditor still uses 120 s, and is 60 to 80 proofs behind for most of the mix. Square roots are a fifth of its CPU, and sums a third. **Eight cores cannot verify in under about 17 s,** so it is the limit as soon as the servers gain 3 s more.

| option | why not |
|---|---|
| Always sum a layer once, by waiting for the next proof | It does so whenever it is behind. Sixteen digits in place of 22 are a fifth of the sums |
| Check an offer before it is accepted | 0.4 s at most, and a liar could make it fetch what is never used |
| The same cascade in the audit page | By count 16%. Roots are over half of its work, so **half of 0.5.0's time is out of reach** with this record |
| The relayed proof | It would halve the auditor's bytes and CPU, and waits for a review from outside |
