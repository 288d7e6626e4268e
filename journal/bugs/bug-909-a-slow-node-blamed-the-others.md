# Bug 909: a slow node blamed the others

2027-01-10. In force.

With 200 ms for each sync, one server fell two minutes behind, and said that the board was waiting for the ten sound nodes. The guide tells its operator to ring those.

**The cause** is that presence is a round's: nodes that have finished a round send no heartbeats for it. A node that is still working through that round's old blocks hears none, and took that for absence.

The first guess was to swap two arms of one `match`, so that "left behind" is asked first. That mends one of three messages: `waiting` and "the seal is overdue" use the same list. So the list itself is now empty while the board is known to be further on, and a node that is replaying old blocks names no wait at all. It says to check its own disk and link.

The lag itself is bug 912, and is open: 45 s after the result, the slow server had 60 of 109 sections. Its case asserts that no sound node is named.
