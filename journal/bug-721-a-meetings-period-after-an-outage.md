# Bug 721: after a silent outage, a meeting's period can be too short for Chromium

2027-01-09. In force. The bug is open.

A tester of [bug 680's fix](bug-680-a-silent-outage.md) lost ballots with a period of 5 s, in an outage that ended two periods before the allowance. It is mended in part.

Chromium on Linux has six connections to a server in any 131 s, and each pauses ever longer between its packets. However the page spaces them, one server goes without a packet for 16 s or more at a time. So the servers must take turns.

## What the second attempt gained

The first spacing gave each server its own factor on the time that was left. We tried 14 such rules, and none kept the worst three servers under 8 s. Three things were wrong with all of them:

- A ballot was sent twice before the first probe, so four connections were gone in 4 s. Now its first repeat waits for a probe.
- The turns were not even. Now all servers share one grid, which starts when the page finds the first of them silent.
- After a probe's time was up, the next began only with the next request, seconds later. Now a waiting request starts it.

| longest wait after an outage of any length, simulated | before | now |
|---|---|---|
| nine servers | 5.25 s | 1.5 s |
| nine, the worst three silent | 8 to 12 s | 6.5 s |
| four servers | 7.4 s, captured | 4 s |
| four, the worst one silent | 9.7 s, captured | 6.5 s |

That fits the two periods before the end of the allowance, which is where the tester lost ballots. A grid on the page's own clock, with no start, gave up to 9 s. So does a server that fell silent long before the others.

## What stays

If the outage ends just before the close, the servers are well and seal 5 s later. With T of them silent, the page can come too late. We weighed these, and built neither:

- A probe with credentials has six connections of its own, which by our model would give 4 s. But it carries cookies, and the page promises none.
- A probe by WebSocket carries them too, and Chromium delays each by up to 5 s after many have failed.

A reload or a second tab starts the page's count afresh, and can use the connections up.

**The tests** are in `line.test.ts`. `known_issue_721` asks for 5 s past three liars.

**The cost.** While servers hold a ballot, each repeat of it follows a probe, where every second one did.
