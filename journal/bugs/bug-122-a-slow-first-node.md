# Bug 122: `fetch` never left a slow first node

2027-01-06. Replaced by [one-downloader](../one-downloader.md).

**How it showed.** With node 0 at 64 kB/s and ten nodes at full speed, `fetch` and `verify --follow` took 50 s for a roll of 100,000 members. A tester of the clients found it.

**Cause.** A download is judged by the most that the link has carried. The roll comes first and alone, so it was judged by itself.

**Fix.** If the roll takes over 1.4 s, T+1 other nodes are asked for it for two seconds, which shows what the link can carry.

**Test.** `first_nodes_that_trickle_the_roll_are_left`. The tester's case now takes 1.6 s.

**Cost.** Up to two seconds of the link's time for each start of a download.
