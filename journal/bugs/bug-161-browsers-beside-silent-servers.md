# Bug 161: beside silent servers, browsers wait over a second for receipts

2027-01-06. Replaced by [one-client-policy](../one-client-policy.md). Fixed: the hedge is 300 ms, and a look-up goes on until a server answers. The timed case passes, and is in `timed/mended`.

**How it showed.** The checker once held browsers to 1 s for 99% of receipts, as it does other clients. `flooded-at-cutoff` missed that, and [the bound became 1.5 s](../checking-version-3.md#what-did-not).
With 1 s restored, seed 810471 missed it again: 15 of 1,427 receipts were late. Seeds 608472 and 918406 just kept it. A reviewer of the loosened limits raised it.

**The cause.** A page waits 500 to 1,000 ms for its first server. It then needs new connections to others, and a block. Every slow receipt that we looked at was of a page that began at the liar.

**What we tried.** The lab's browsers asked others after 300 to 500 ms. Each figure is the p99 of one run, with a debug build on six cores.

| | as it is | asking sooner |
|---|---|---|
| 120 a second, three servers swallow ballots | 1,005 ms | 800 ms |
| 120 a second, three servers cut off | 1,290 ms | 878 ms |
| 700 a second, no fault, all ports on one core | 321 ms, 2.28 connections a member | 338 ms, 2.30 |

So that would meet the bound here. It is not in the page, because healthy receipts already take 300 to 400 ms at p99, and longer with [distant nodes](bug-94-distant-nodes.md).
Once they take a little longer, every page makes three more handshakes, which slows receipts further. That [has lost ballots](../measuring-with-browsers.md), and a slow receipt loses none.
The change needs runs at 4,000 a second, under overload and with distant nodes first, and we had no host for those.

**Test.** `bug_161_browsers_have_receipts_within_a_second.py` was expected to fail. The checker reports each run that misses 1 s as this known issue, and fails one that misses 1.5 s.
