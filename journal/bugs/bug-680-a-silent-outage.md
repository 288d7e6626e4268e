# Bug 680: after a silent outage, the servers sealed before a page could reach them

2027-01-09. In force. Fixed. What it left, bugs 682 and 721, is answered by [waiting-for-members](../waiting-for-members.md).

## How it showed

A tester of the main job dropped every packet to and from the nodes for 105 s, from 2 s before the close. A member pressed Cast in Chromium a second later.
The servers extended the vote, and sealed 27 s after the outage, with 28 minutes of allowance left. The page said "This ballot was not cast". With resets in place of silence, it was counted.

## The cause

From the close on, the page asked each server every 4 s, and cancelled the request before. We had assumed that a new request sends a new packet.
But Chromium goes on making the connection of a cancelled request, and makes only six to a server. After 24 s all six were in the making, and only the kernel's retries sent anything.
Those double their pauses, up to 64 s. A whole closing period fitted into one pause, so the servers heard nobody and gave their word.

The page's test counted calls of `fetch`, and so passed.

## The fix

**The page** (`web/src/net/line.ts`). Once a server has left two requests unanswered, further ones wait for the answer to a probe, and only one probe is open at a time.
A probe lasts so long that the six connections suffice until the kernel gives the oldest up. That time differs from server to server, so the fresh connections take turns, and some honest server gets a packet every few seconds.

**The servers** (`Ladder::next_rung`). The next rung must leave a calm before its period, as long as the cutoff is past, from 2 s to 64 s.
That covers the pause of any one connection, and so also pages of 0.4.0 that are already published.

Both are needed. The calm cannot reach past the allowance, and the promise covers an outage that ends two periods before that.

## What we tried first

- **A probe every 30 s, for ballots and look-ups only.** That was our first fix, and its simulation passed. A tester of the fix still lost ballots in Chromium: the watch of the register, and the button "Ask the servers why", went past the probe and used the connections up.
  The browser's limit is for all of a page's requests to a host, so the rule now sits in `request`, which all of them use, and counts the connections. Packet captures also showed a connection that Chromium adds by itself after 250 ms.
- **Slowing all requests to a silent server.** A page cannot tell dropped packets from a server that holds its ballot while the board is down. If that server then restarts, it needs the ballot again within half a period. The probe tells the two apart.
- **Measuring the outage at each server.** Servers would measure different lengths and sign different rungs, and ballots would wait for a majority. The time since the cutoff is the same for all.
- **Withholding the word until the calm is over.** The cutoff would then move for a period in which nothing was wrong, against P22.
- **Counting from the first cutoff.** A long overload would then leap up the ladder, and gain nothing: it can still end just before a period.

## Tests

- `line.test.ts` plays Chromium's six connections and two kernels' pauses in simulated time: outages of any length up to 400 s, with every three silent liars and a member who keeps asking why.
- `a_longer_outage_earns_members_a_longer_calm_in_which_to_connect_again`, and the two cases `tests/cases/closing/bug_680_…` on real nodes.
- The silent servers of `timing.test.ts` now answer probes, so they stand for servers that hold requests. Asking every 4 s a server that no packet reaches was the bug.
- Two tests of the core, the checker and the model pinned the old rung, and now pin the new one.

## The cost

- The result comes later after a long outage. In the case above the seal came 147 s after it, and not 27. An extension for trouble that ends by the cutoff is as long as before.
- P21 said "the first rung that leaves a whole period". It is now the first that leaves the calm too.
- While the board is down, a waiting page makes one probe for every two requests. The ballot page grew by about 1 KB.
- A middlebox that accepts a connection and then loses the probe keeps the page from that server for up to a minute, or two if its connections are used up.

The lab's browsers send no probes, so they stand for the worse client. [Bug 721](bug-721-a-meetings-period-after-an-outage.md) is what is left, and an outage that the servers do not notice is bug 682. Both are open.
