# Bug 728: a removed round that can never end keeps its files

2027-01-09. In force. Open.

**How it showed.** A tester of the first fixes had every body remove a round under its embargo. Its secrets were gone, and it was too late to abort.

**Cause.** A removal waits for the round's end, and the board has no end for a round that can be neither decrypted nor aborted.

**What was weighed, and not built.**
- The node could delete on a date. But a wrong clock would then cost a record.
- It could delete once M − T servers say in their news that they have removed the round. But they may have done so after the result, and theirs would be the only copies.
- Either would free only the blobs. A node votes on whole blocks, so it needs the inputs of every round that the board still runs.

So the cure is a new ending on the board, by which M − T servers say that they have lost their secrets. Until then the files go with the register.

`tests/known-issues/bug_728_…` shows it, as an expected failure.

**A second look, for a cure with no new format.** The board has two ways to end a sealed round, and neither can serve.
- An abort is invalid after the last shuffle. P58 promises that, since a majority holds T + 1 secrets, and could read a result and then abort it. Servers cannot prove that they have lost a secret, so any new ending on their word breaks P58 in the same way.
- `Archived`, with a height that is invalid today, would retire the key. But a register reads `Retired` as "has its result": it would refuse the rerun, and every page and command would wait for that result.

So the bug stays open by choice. It costs disk until the register's term ends. Its sibling with too few inputs needed no rule, and is [mended](bug-792-an-empty-round-did-not-abort.md).

**A third look, with [the node's plan](../membership-runs-a-board.md) (2027-01-10).** The plan could now tell that such a round is dead, without a clock: it has no result on the node's board, and M − T servers report that they have destroyed their secrets. That frees only the blobs.
The inputs stay for as long as the board's core follows the round. To drop those, a node would have to abstain on every block with a section or a fact of that round, and skip them when they are final. That is a change to `core/register`, and needs its simulation. Neither half was built.
