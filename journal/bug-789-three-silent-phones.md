# Bug 789: three phones that fall silent move the cutoff

2027-01-09. In force. The bug is open.

A tester of [bug 682's fix](bug-682-an-outage-between-members-and-servers.md) kept three connections to each server from one address, and dropped their packets 28 s before the cutoff of a quiet vote. It was extended by 120 s, against P22.

To a server that is a small hall which has lost its network. Counting addresses would miss every hall behind one address. We keep the fix, since a late result is better than lost ballots. `bug_789_…` shows it.

A server now remembers an outage until members get through. So if fewer than three other addresses call afterwards, the vote runs to the end of its allowance.
