# Bug 132: a node whose connections fall silent needs 6 s to rejoin

2027-01-06. In force. Open.

The checker of the promises had a firewall forget three nodes' connections, and killed three other nodes 5.05 s later. Receipts took 1.4 s at p99 in two runs of two, where 1 s is promised. No ballot was lost.

**The cause.** A node counts as faulty until 5 s after its fault. A link is dropped only after 5 s of silence (`board/mesh.rs`), and dialling again and catching up come on top.

No fix was tried. A shorter limit would also drop links on a lossy line in the middle of a large block ([bug 84](bug-84-a-poor-line.md)), and there was no time to measure that.

**Test.** `known_issue_132_a_silent_link_is_dropped_in_time_to_rejoin_within_five_seconds` only compares the limit with the promise. It plays no fault.
