# Bug 168: one liar stalled the audit page by winning each race

2027-01-06. Replaced by [one-downloader](../one-downloader.md).

**How it showed.** On a link of 8 Mbit/s, the audit page stayed at "0% done" for as long as a tester of the clients watched, which was seven minutes. A liar sent a byte every two seconds, and a burst whenever
the page raced it against another node.

**The cause.** A race went by the bytes of one tick, which nobody had checked. The loser was closed, and the winner rested for twice as long each time.

**The fix.** A winner is held to its pace. Once it has taken twice as long as that promised, it wins no more races, and another node is asked at once. It stays open if it is the furthest,
since the reader's own link may have slowed.

**Tests.** The two named "a node that trickles…" failed without the fix. The tester's case now ends with the right verdict in three minutes, where it takes one without the liar's bursts.

**The cost.** A liar can still cost a file about twice the time that its longest allowed length would take. When the reader's link slows to less than half, part of a file is fetched twice.
