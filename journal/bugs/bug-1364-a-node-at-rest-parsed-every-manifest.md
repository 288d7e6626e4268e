# Bug 1364: a node at rest parsed every manifest every few seconds

2027-01-10. In force. Fixed.

**How it showed.** A tester of the limits held the 100 votes of a meeting with 30,000 proxies. Afterwards a node with nothing to do took 26% of a core.

**Cause.** Tidying, each peer's question and `/readyz` all go through the node's folder. To learn a round's register they read, parsed, checked and hashed its manifest, which there had 1.6 MB.

**Fix.** The process remembers each sound manifest's register, with the file's inode, length and time (`folder/remembered.rs`). A round's id is the hash of its manifest, so the answer cannot go stale. A missing or damaged file is not remembered.

Keeping the parsed manifests would have served every caller, and taken memory for each vote that a node has ever held.

**Cost.** About 250 bytes for each round.

**Tests.** `a_node_at_rest_does_not_read_a_finished_rounds_manifest_again` counts the bytes that a tidying and an answer to a peer read. The tester's case is in `tests/cases/timed`.

**Left.** Each pass still looks at a dozen marks in every round's folder, so it grows with the rounds that a node keeps.
