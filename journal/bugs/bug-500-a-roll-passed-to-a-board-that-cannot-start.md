# Bug 500: a roll passed to a board that could not start

2027-01-08. In force.

A server's approval of a successor's first round was at once its agreement to the handover. But the old servers that hand over can be fewer than the nodes that the new board needs.

We replaced one server and the witness of a federation of four and one. The three old servers approved, and the two newcomers did not. The roll passed, and the new board, which needs four nodes, never made a block.
The desk got no answer, and `propose` could not go back, since only a running board can hand over. Everything recovered once the newcomers approved. Had they declined, every member would have needed a new letter.
[The design](../passing-the-roll-on.md) had rejected another way for this very fault.

**The fix.** A node's signed news now lists the successors that it has approved and waits to run. A server signs its agreement only when it has heard that from a quorum of the successor, with M − T of its servers.
The same steps now leave the roll where it was, and the bodies opened the vote on the old register. The price is time: a start took 15 s from the approvals, where it took 2.

Telling newcomers to approve first would have cost no code, but one hasty operator could still have lost the roll.

**What remained,** as bugs [730](bug-730-a-leaver-signed-at-once.md) and [731](bug-731-a-newcomer-that-stays-away.md). `parmix hand-over` signs at once, since a body that leaves hears no news of the new federation. If those that leave are M − T by themselves, they can still pass the roll too early. A liar can say that it is ready, and then stay away.
