# Bug 1120: ballots that waited at their sender missed the cutoff

2027-01-10. In force. The fault below was mended, at the third try. [Bug 1251](bug-1251-a-restart-forgets-a-backlog.md) follows it. [A backlog now goes by age](../a-senders-window.md), and holds a word only until a second after its end. Fixed in part.

**How it showed.** Eight machines offered 80,000 ballots a second for 40 s to servers that count 50,000. The servers extended the cutoff, as they should, and sealed once they had been well for a period.
In two runs of two, ballots were left out: 34,108 and 20,287 of 3.2 million. We had stopped the first run's judge too soon, and took it for a late player, whose ballots are not owed a place. The second had a verdict: promise 7 was broken.

**Cause.** Seven senders had emptied their queues after 70 s. The eighth lost half its CPU to its host, and went on at 6,500 a second. The library keeps 32,768 submissions under way and queues the rest.
The servers were idle and turned nobody away, so they saw no trouble. The last 20,287 were still at the sender when the seal came, 48 s after they had been handed to it.

## Two tries that failed

1. **A header on each bundle while the window is full, which made a server busy for a moment if the bundle brought a new ballot.** The same offer then moved the cutoff by 125 s, and the seal had all 3.2 million.
   But [a tester](../checking-the-last-speed-work.md) paused a sender for half a closing period, and it lost the rest of its queue: 18 and 27 ballots.
   Then a round of 2.4 million with three liars **lost 870,000,** with no pause at all. A starved sender's ballots each went round all nine servers. One honest server was never the first to get any, and its word with the liars' made T + 1.
2. **The backlog stands until its sender ends it, but still begins only with a new ballot.** The library steered one ballot a second to each server for that. It passed its own tests, and was never merged: in a starved sender the hedge overtakes a steered ballot too.

Our wrong guess in both was that the notice must cost a credential. That guarded nothing, since a listed address can make a server busy with forgeries, and it hid the notice from just the server that needed it.

## The rule now

- A notice names its sender by a random number, and counts how often a backlog has begun or ended. Odd means that it stands. So programs at one address do not end each other's backlog, and requests may overtake each other.
- A server takes it from a listed address with no ballot, and before it refuses the bundle for any other reason.
- The library has a backlog until each ballot that had to queue has an outcome. It tells **every** server each second, in a request that waits for no free connection, and then tells each of the end.
- A backlog spoils a server's span anywhere, and earns no calm: its end shows that the sender gets through.
- It lapses once the sender has been silent, or the board has had no new ballot, for a twentieth of the allowance. That is what a missing member buys.

| option | why not |
|---|---|
| State it as a limit, like a member whose own network fails | One such program stands for thousands of members, and it can reach the servers |
| Wait while new ballots still come after the close | Any late ballot would then hold the seal |
| A smaller window, so that fewer repeats use up the sender | It drains sooner, but a slow enough sender still loses ballots |
| Presence for each queued ballot | A signature and a request each, from a sender that is already short of CPU |
| A longer wait after each notice, with no end | It delays the seal after every backlog, even one that drained before the close |
| Any bundle without the header ends it | Programs share an address, and a sender that has finished sends nothing |
| Count it as a busy port | The calm would add up to 25 s to the seal after each long backlog |
| No bound but the sender's silence | One ballot that can never be decided would hold the seal for the whole allowance |
| Servers relay the notice | A liar could then invent one |

## What it gains

Four servers, 60,000 ballots in 15 s, a closing period of 10 s, and the lab's player. That was stopped until a second before the close, ran for 2 s, and was stopped for 25 s more. One run each, on a busy host.

| | counted | verdict | sealed, after the close |
|---|---|---|---|
| the first try | 48,226 | promise 7 broken | 10 s |
| now | 60,000 | every promise held | 40 s, which is 14 s after the player went on |

The independent check starved the library for 70 s beside three liars, made it stutter, and froze it for 35 s. It lost none, where the first try lost 97 and 114.

**Tests.** `node/backlogs.rs` has the server's rule, `the_word_follows_a_whole_period_after_a_senders_backlog_and_no_calm` the core's, and `a_client_tells_every_server_of_a_backlog_…` the library's.
`a_listed_senders_backlog_puts_the_seal_off_through_a_pause_until_it_is_over` has real nodes.

## What it costs, and what is left

- **A promise is weaker.** A listed address that only pretends could move nothing before. It now holds the seal for a twentieth of the allowance after the board's last new ballot, and so for all of it if late ballots keep coming.
- A sender that dies with a backlog delays the seal by that twentieth: 4.5 minutes by default.
- Every honest server must list the sender, since one word beside T liars' makes the seal. A queue in the caller's own code is unseen.
- In a vote that has had no ballot for that twentieth, a new backlog counts only from its first ballot on the board.

## Looked at again

A server that does not list the sender [now waits if T + 1 others do](bug-1251-a-restart-forgets-a-backlog.md), so one or two operators' slips cost nothing. **No fix is possible for the rest.**

- **A sender that no server lists** cannot be told from a member who votes late. Its notice could cost a credential, as presence does. But then one late voter holds the seal for minutes, and nothing shows when a ballot was handed over. Its ballots are safe for half the closing period, as a member's are.
- **A sender that stands still** cannot be told from one that has died. Any finite wait loses one that wakes later.

**No test shows it.** The server's side of both is pinned by passing tests, since waiting there would be the bug.
