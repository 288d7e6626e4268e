# Bug 158: a replayed hello pushes out its signer's true call

2027-01-06. In force. Fixed.

**How it showed.** A tester of the fixes found it by reading. It was not played with a flood.

**The cause.** A signed call counts against its key ([bug 41](bug-41-the-board-port.md)), and the oldest call of that key gave way. A hello can be overheard, and stays valid. The handshake then fails, but 128 copies
within one round trip ended the node's own call first.

**The fix.** Of one key's calls, those give way first that share their hello or their address with the most others (`board/port/handshakes.rs`).

**Test.** `replays_of_a_nodes_hellos_push_out_only_each_other`.

**The cost.** None. Someone with over a hundred different hellos of one node, and as many addresses, can still do it. That takes a place on the link, from which it could be cut anyway.
