# Bug 159: one side of a resting fork gets no evidence from the board

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the project's history found that a test of a fork no longer asked all four nodes to notice it. With the old assertion it failed. A fork takes more faults than the round tolerates.

**The cause.** A node that had found the conflict stopped comparing, perhaps before it had shown its own block. The other side then depended on the evidence that real nodes pass on by gossip.

**The fix.** The node answers the block that proves the fork with its own (`board/rivals.rs`).

**Tests.** `a_fork_whose_two_sides_rest_in_the_same_view_is_noticed` and its sibling ask it of every node again.

**The cost.** None.
