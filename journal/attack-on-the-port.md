# An attack on the public port, with floods that are not the lab's

2027-01-05. In force. It checks [the door](the-door.md) and promise 9, and was done independently of the port's code. [floods-among-members](floods-among-members.md) answers what it left open.

`bench/attacks.py ATTACK` plays three servers and two witnesses, with 40 browsers a second for 30 s, and attacks every server. Nodes, browsers and
attackers shared three cores of a very crowded host, in an optimised development build. So trust the counts, and not the times. A ballot is *lost* if it was cast
5 s or more before the cutoff and got no receipt. The control, `none`, lost none of 1,020, with a p99 of 156 ms.
[All runs](../bench/results/attacks.jsonl) are kept, also those of attacks that were still too weak. "Before" is 05d6ccb, and the fixes are cc0de50 and 069198d.
The builds with fixes also have the quiet board, which adds about 130 ms to a receipt.

## Left open

**A flood from the addresses that members share loses ballots.** One device on each of 20 mobile networks is enough, and it needs no credential.
It spends a ballot's credit at once, and the address's members then draw lots with it for the debtors' 400 handshakes a second.

| 5,000 hellos a second at each server, from | lost | p99 |
|---|---|---|
| 20 addresses that no member has (`strangers`) | 0 of 1,020 | 0.2 s |
| the 20 shared addresses (`shared`) | 0 of 1,020, but 4 later ballots were left out | 11 s |
| those and 980 others (`mixed --window-s 45`) | 21, 16 and 13 of 1,603 | 40 s, or never |
| the same, with the second fix below | 3, 0 and 1 of 1,603 | 7 to 15 s |

About 320 of those 1,603 share an address. At 1,000 hellos a second `shared` left nobody out, so expect a faster flood to lose more. Status reported the drops, which gives cause for an extension.
Never counting such an address as a debtor would let its members use an idle port. I did not build that: those in good standing may keep their connections, and send forgeries
on them ahead of the queue, so one phone could then hold up every member. Before the handshake, nothing tells a member from a neighbour.

**A few addresses keep auditors from the record** (`downloads --window-s 45`). Eighty connections to each node asked for blocks and read nothing, so they held all 64 permits.
Newcomers got "busy" 281 times of 281. The auditor verified 25.3 s after the cutoff, when the attack stopped, against 1 s without it. By the quota's rule 19 addresses suffice, if the greedy
ones go first. Every node must be held: in two shorter runs one node had a permit left, and the auditor was done after 1 s and 6 s. Taking permits from the slowest reader would not close this,
since a thousand addresses could then cut off every long download. Auditors in `bundles_from` have permits of their own.

**A flood that costs nothing still makes status say that members were turned away.** `cold` and `backlog` made each server report 7,500 to 19,000 dropped connections, and no ballot was lost.
In `heads`, two addresses were enough for a report of 1 to 3. So an outsider can probably use up `auto_extend`; I did not play that.

## Fixed

1. **`HEAD /v1/members/N` passed for reading.** It ran the look-up's handler on a connection that was kept, and never met the door again. Each old receipt was charged to the debtors' budget, which had no floor.
   One connection made 27,000 to 31,000 such requests in 5 s, and another address in debt then got no handshake for the 12 s that I watched (`heads`). HEAD is now a look-up, and the budget can be overspent
   by one second. The connection gets one answer, and the other address's twelve handshakes take 0.1 s.
2. **A shared address could be pushed into the last line,** behind other addresses that used up the debtors' budget. One that has brought a ballot now stays in the line before it. The table shows the gain.

Two more were found here, and are dealt with elsewhere:

- A flood that filled the kernel's backlog dropped members with no word in status. [The door](the-door.md) now reports a backlog that stands.
- One connection drew 350 to 390 Mbit/s of `/v1/openapi.json`, which is 2,700 times what it sent, and 175 to 247 Mbit/s of the roll (`uplink`). Loopback has no link to fill, so nobody was lost.
  While a round is open, strangers now share `readers_mbit_s`, and the same attack draws 32 to 39 Mbit/s.

## What held

With all ports on one core (`--port-core`), and both fixes:

| attack | what it did at each server | lost | p99 |
|---|---|---|---|
| `stockpile` | bought 6,000 places with one byte each, and finished all those hellos 5.5 s before the cutoff, past the queue | 0 | 541 ms |
| `cold` | 35,000 to 69,000 hellos in the last 5.5 s, from 1,000 addresses that were still in good standing | 0 | 374 ms |
| `backlog` | about 10,000 hellos a second for 20 s, which was as fast as Python could | 0 | 376 ms |

I had expected `stockpile` to take the last five seconds. All its handshakes were served, but too quickly for that.

By reading only: a replay earns no credit, and a credential earns it once at each server. Accounts are hashed with a random key, so none can be aimed at. `X-Forwarded-For` is read
from its end, and only from a named proxy. A debtor's `?keep` is not honoured. There is no HTTP/2 and no dear key exchange. Single ballots are checked alone, so a forgery spoils no other.

## Not tried

Nine servers, the full 500 members a second, a real link, and IPv6. A flood fast enough to fill the kernel's backlog. Attackers with credentials, a proxy in front, and floods during a long mix or before
the opening. Memory and descriptors were not measured under attack; their bounds were only read.
