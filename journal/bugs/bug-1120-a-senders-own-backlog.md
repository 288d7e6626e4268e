# Bug 1120: ballots that waited at their sender missed the cutoff

2027-01-10. In force. Fixed for a sender that goes on sending.

**How it showed.** Eight machines offered 80,000 ballots a second for 40 s to servers that count 50,000. The servers extended the cutoff, as they should, and sealed once they had been well for a period.
In two runs of two, ballots were left out: 34,108 and 20,287 of 3.2 million. We had stopped the first run's judge too soon, and took it for a late player, whose ballots are not owed a place. The second had a verdict: promise 7 was broken.

**Cause.** Seven senders had emptied their queues after 70 s. The eighth lost half its CPU to its host, and went on at 6,500 a second. The library keeps 32,768 submissions under way and queues the rest.
The servers were idle and turned nobody away, so they saw no trouble. The last 20,287 were still at the sender when the seal came, 48 s after they had been handed to it.

| option | why not |
|---|---|
| State it as a limit, like a member whose own network fails | One such program stands for thousands of members, and it can reach the servers |
| Wait while new ballots still come after the close | Any late ballot would then hold the seal |
| A smaller window, so that fewer repeats use up the sender | It drains sooner, but a slow enough sender still loses ballots |
| Presence for each queued ballot | A signature and a request each, from a sender that is already short of CPU |

**Fix.** While its window is full, the library adds a header to each bundle. A server that gets a new ballot in such a bundle is busy, as if it had kept a member waiting itself.
Only listed addresses may send bundles, and they could already make a server busy. Each such word costs a credential, and the allowance bounds the wait.

**Tests.** `a_client_tells_the_servers_of_a_backlog_only_while_it_has_one`, and `a_listed_sender_who_has_a_backlog_after_the_close_puts_the_seal_off` on real nodes.

With the fix, the same offer on slower machines moved the cutoff by 125 s, and the seal had all 3.2 million. We stopped that judge too before its verdict.

**Left.** A sender that no server lists, and a queue in the caller's own code, are still unseen.
[A tester](../checking-the-last-speed-work.md) showed a third gap: a sender that brings no new ballot for half a closing period loses the rest of its queue, 18 and 27 ballots in two plays.
A longer wait would only move that edge, and delay the seal after every backlog. We have not built one, and no test in CI shows this gap.
