# Bug 731: a newcomer that says it is ready, and stays away

2027-01-09. In force.

This is open. A reader of the journal listed it from [bug 500](bug-500-a-roll-passed-to-a-board-that-cannot-start.md).

**How it shows.** A bare quorum of the successor approves, the roll passes, and one of that quorum never runs the board. It starts as soon as one more body approves. If no other ever does, the members need new letters.

**Why it is not mended.** When the old servers sign, such a liar looks exactly like an honest node. Only two cures remain:

- Wait for every node of the successor, so that a quorum is left without any T. Any one body could then hold up a change, and the guide promises that the roll passes once enough have approved to run the board.
- Give the roll back. The old board would need signed promises never to start the new one, from so many nodes that the liars cannot complete a quorum. That takes the word of those that will not approve, and their approval is the simpler remedy.

Running a successor without its operator's approval was rejected too: an organiser can make up a predecessor, and so a proof of succession.

**Test.** `tests/known-issues/bug_731_*`, which is expected to fail.
