# Bug 721: after a silent outage, a meeting's period can be too short for Chromium

2027-01-09. Replaced by [waiting-for-members](../waiting-for-members.md), which mends it. What is called open below was so then.

A tester of [bug 680's fix](bug-680-a-silent-outage.md) lost ballots with a period of 5 s, in an outage that ended two periods before the allowance. We mended what the page wasted. This is what remains.

Chromium on Linux has six connections to a server in any 131 s, and each pauses ever longer between its packets. However the page spaces them, one server goes without a packet for 16 s or more at a time.
Nine servers in turn bring that to 5.25 s in the simulation. With the worst three of them silent, or with four servers in all, it is 8 to 12 s. With nine servers and the default period it is 8 s, which that period covers. A meeting's covers none of these.
A second tester's captures agree: 3.6 s with nine servers and 7.1 with two of them down; 7.4 s with four, and 9.7 with one down. In the first minute of an outage that is longer than 0.4.0's 4.1 s, and later far shorter.
The servers' calm covers it too, unless the outage ends within seconds of the cutoff or near the end of the allowance. A reload or a second tab starts the page's count afresh, and can use the connections up.

We tried 14 ways to space the probes in a model, and none kept the worst three under 8 s. The new test first asked for 5 s with no liar and 10 s with three in the default period. No spacing met both, so we took one that meets the second, and raised the first to 7 s. The tester objected that this loosened a test after it had failed, so 5 s is back, as an expected failure. Not tried:

- A probe by WebSocket, which is not in that pool. It needs another content security policy.
- A calm that also counts the outage before the cutoff. The servers would have to agree on its length.

`known_issue_721` in `line.test.ts` shows it.

**The servers' part** is mended: after a time with no quorum, as long again, up to 8 s, must pass before the first half of a period ends.

**A fix of the page that we undid.** All servers took even turns on one grid of 40 s, a ballot's first repeat waited for a probe, and a waiting request started the next probe at once. The simulation gave 1.5 s with no liar, and 6.5 s past any T.
But a tester's real Chromium was silent for 12 s where it had been for 6, and lost a ballot in four runs of four that the old page got in. The simulation has no watch of the register.
In a meeting the watch's requests count as used connections too, so six servers ran out together, and all put their third probe off to the same moment. A further attempt must first put the watch into the simulation.
