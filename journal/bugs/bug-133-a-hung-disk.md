# Bug 133: a node whose disk hangs blames the others

2027-01-06. In force. Fixed.

**How it showed.** The checker of the promises made a node's syncs hang. The node said that the board had stopped, and that the others might be overloaded, while the board went on.

**The cause.** Its status knew only that no block had come to this node.

**The fix.** The board now says whether this node is left behind: it knows of a final block that it has not applied, or more peers than can be faulty are in a later view.
Status then says that the others have gone on, and to check this node's disk and link.

**Test.** `a_node_knows_whether_only_it_stands_still_or_the_whole_board`, in the simulation. The case with a real disk was not played again.

**The cost.** None.
