# Bug 832: receipts take over a second with three nodes cut off

2027-01-09. In force. Fixed on 2027-01-10.

[The timing of 0.4.0](../timing-release-0-4-0.md) had 1.0 to 1.1 s at p99. In the board's simulation, with 40 ms each way, three leaders in a row who are cut off hold entries up for 726 ms at p99: each costs a timeout before it is skipped.
A member whose first server is one of them has lost 300 ms already. A test shows the sum.

At first no fix was tried. A shorter hedge would bring more [second copies](bug-827-second-copies.md), and a shorter timeout would skip honest leaders. At 500 ms apart, which the promise first allowed, a relay and three steps of consensus cannot fit in a second.

**The fix: one timeout finds them all.** The second and third leaders each cost a third of a timeout, since a missing vote may only be late. Now every node sends a heartbeat halfway through a view whose leader is late.
So when that view runs out, all live nodes have long been heard in it, and a later leader who was not is skipped at once. The 726 ms became 554, of which 200 are an ordinary receipt. This is in the simulation only.

Skipping at once on the missing vote alone was rejected on paper. A node leaves a view on eight votes, so with ten alive it would often skip a live leader, and three such nodes spoil the view.

**It exposed an older fault.** With three dead, all eight others are needed. If one of them still skipped a live leader that had once failed, the view lasted a whole timeout, and a single entry took 2.2 s between distant nodes.
Quicker skips made nodes disagree more on who had failed. Silent nodes now count as the worst leaders, so that while three are silent no other is skipped.
