# Bug 789: three phones that fall silent move the cutoff

2027-01-09. Replaced by [waiting-for-members](../waiting-for-members.md), which mends it.

A tester of [bug 682's fix](bug-682-an-outage-between-members-and-servers.md) kept three connections to each server from one address, and dropped their packets 28 s before the cutoff of a quiet vote. It was extended by 120 s, against P22.

To a server that is a small hall which has lost its network. Counting addresses would miss every hall behind one address. We keep the fix, since a late result is better than lost ballots. `bug_789_…` shows it.

A server now remembers an outage until members get through. So if fewer than three other addresses call afterwards, the vote runs to the end of its allowance.

## Why no server can mend it

We played the bug's case with one more member on the phones' network. They cast 28 s before the cutoff, just after it went away, and it came back 15 s after the cutoff. Until then the servers get the same packets in both cases.
This code moved the cutoff by 20 s and counted the ballot. 0.4.0, which does not extend, refused it.

So a rule that seals on three silent phones loses that ballot. The same holds for the length: if a server gives up after any time, a network that returns just after it loses the ballot too, with allowance left. Each rule that we weighed fails on that pair:

| rule | the ballot that it loses |
|---|---|
| Count addresses, or ask for more connections | a hall behind one address, or a small one |
| Leave out members who have voted | their neighbour's, as above. It would pass the bug's case |
| Give up after some minutes | any in a longer outage |

P6 and P22 cannot both hold here, and P6 comes first. We built none of these.
