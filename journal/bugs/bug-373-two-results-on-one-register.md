# Bug 373: one vote had two results on one register

2027-01-08. In force. Fixed before any release.

**How it showed.** On five real nodes, round A was approved and had its letters. Three of the four servers went down. A copy of the folder from before the letters proposed a changed list, which takes a new register.
The first folder then proposed again, as round C on the old register. Both commands exited with 0. The servers came back, and every operator approved C. A and C opened in turn, one letter voted in both, and both were counted.

**Cause.** A correction followed the vote's last proposal, and only if that was on its own register. So C followed nothing, and the board took it for another vote. `propose` withdraws A in that case, but only if T + 1 servers
tell it that A stands. `approve` leaves rounds of one register to the board. Each of the three counted on another.

**Fix.** A round follows the vote's last round on its register, whatever came between. That needs no answer from any node. We did not make `propose` refuse while nodes are silent, since that would leave the rule with a command and not with the board.

The first try at this failed: with all nodes down, `propose` must be run again, and that run withdrew A. It takes an outage that leaves enough nodes to hold a proposal, and too few servers to describe the board.
