# Bug 84: a node on a poor line never catches up after a restart

2027-01-06. In force. Fixed.

**How it showed.** A tester of slow networks stopped a server for 25 s, on a line with 2% loss. It stayed at its old block for as long as it was watched.

**The cause.** An answer with history is up to 1 MiB, and had to arrive within 4 s. A later one was thrown away, and the next peer was asked for the same.

**The fix.** An answer is taken however late it is, since its blocks prove themselves. A peer first says that one follows, and the wait for such a peer doubles from 1 s to 32 s while answers are slow.
One quick answer makes it short again, so a slow liar does not set the pace. A smaller request was not needed, and would not help with a block of 1 MiB.

Asking for a single block had the same fault: ten peers a second were asked, and their copies filled the line. Those requests now slow down after an honest peer has been asked,
and a node that has waited in vain for one block gets the rest as history.

**Tests.** `a_node_on_a_poor_line_catches_up_after_a_restart`, and `a_node_on_a_poor_line_fetches_full_blocks_in_little_more_than_the_time_that_they_take`, where all links share one line.

**The cost.** One more kind of message between nodes. Until a node has found its line slow, it asks several peers for the same blocks.
