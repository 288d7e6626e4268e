# Bug 832: receipts take over a second with three nodes cut off

2027-01-09. In force. The bug is open.

[The timing of 0.4.0](timing-release-0-4-0.md) had 1.0 to 1.1 s at p99. In the board's simulation, with 40 ms each way, three leaders in a row who are cut off hold entries up for 726 ms at p99: each costs a timeout before it is skipped.
A member whose first server is one of them has lost 300 ms already. `known_issue_832` shows the sum.

No fix was tried. A shorter hedge would bring more [second copies](bug-827-second-copies.md), and a shorter timeout would skip honest leaders. At 500 ms apart, which the promise first allowed, a relay and three steps of consensus cannot fit in a second.
