# Bug 728: a removed round that can never end keeps its files

2027-01-09. In force. The bug is open.

**How it showed.** A tester of the first fixes had every body remove a round under its embargo. Its secrets were gone, and it was too late to abort.

**Cause.** A removal waits for the round's end, and the board has no end for a round that can be neither decrypted nor aborted.

**What was weighed, and not built.**
- The node could delete on a date. But a wrong clock would then cost a record.
- It could delete once M − T servers say in their news that they have removed the round. But they may have done so after the result, and theirs would be the only copies.
- Either would free only the blobs. A node votes on whole blocks, so it needs the inputs of every round that the board still runs.

So the cure is a new ending on the board, by which M − T servers say that they have lost their secrets. Until then the files go with the register.

`tests/known-issues/bug_728_…` shows it, as an expected failure.
