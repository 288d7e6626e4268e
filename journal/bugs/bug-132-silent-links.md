# Bug 132: a node whose connections fall silent needs 6 s to rejoin

2027-01-06. In force. Fixed in part.

The checker of the promises had a firewall forget three nodes' connections, and killed three other nodes 5.05 s later. Receipts took 1.4 s at p99 in two runs of two, where 1 s is promised. No ballot was lost.

**The cause.** A node counts as faulty until 5 s after its fault. A link was dropped only after 5 s of silence, and dialling again and catching up came on top.

**The fix.** A link is dropped after 3 s of silence (`board/port/patience.rs`). That alone would drop links on a lossy line in the middle of a large block ([bug 84](bug-84-a-poor-line.md)).
So a link keeps its 5 s if, in the last 30 s, a send or a read on it still moved bytes after 1.5 s. Pings come every second, so that an idle link does not look slow.
Dialling again while the old link stays open is not possible, since the network library keeps one connection for each peer.

**Tests.** `a_connection_that_a_firewall_forgets_is_dropped_within_four_seconds` on a real socket, and the tests of `patience.rs`. Run again once, the checker's case gave 0.8 s at p99.
Bug 84's case with 2% loss still catches up, within 10 s of the restart.

**The cost.** Twice as many pings. A pause of 3 to 5 s on a link that was quick until then now costs a new connection, and the messages that were on their way.

**Still open.** A link that falls silent within 30 s of being slow needs 6 s as before. `known_issue_132` shows that.

No timer can mend that. A line that has paused once and then says nothing for 4 s may be lossy, and must be kept (`a_line_that_has_been_slow_may_pause_for_almost_five_seconds`), or forgotten, and must be dropped.
Until then the node has seen the same of both. Nor would a trial call tell them apart, since a new connection works at once on a lossy line too. It takes two connections to one peer, and so a change to the network library.
Meanwhile the slow line has the benefit: dropping it can keep a node from ever catching up, and keeping a dead one costs a second.

**Looked at again on 2027-01-10, and left open.** One way needs no second connection in the library: our own sockets, which lie under it, could count the bytes of each direction and resume the stream on a new connection.
Dropping a link would then cost nothing, and 3 s would do for all. It needs a resumption that a stranger cannot forge, and a copy of the bytes in flight. It was not built.

**Still open on 2027-01-10.** Receipts are late for a moment if links fall silent soon after being slow. Expected to fail: `known_issue_132`.
