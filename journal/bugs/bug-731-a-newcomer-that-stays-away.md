# Bug 731: a newcomer that says it is ready, and stays away

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md). The bug is fixed. What is called open below was so then.

This is open. A reader of the journal listed it from [bug 500](bug-500-a-roll-passed-to-a-board-that-cannot-start.md).

**How it shows.** A bare quorum of the successor approves, the roll passes, and one of that quorum never runs the board. It starts as soon as one more body approves. If no other ever does, the members need new letters.

**Why it is not mended.** When the old servers sign, such a liar looks exactly like an honest node. Only two cures remain:

- Wait for every node of the successor, so that a quorum is left without any T. Any one body could then hold up a change, and the guide promises that the roll passes once enough have approved to run the board.
- Give the roll back. The old board would need signed promises never to start the new one, from so many nodes that the liars cannot complete a quorum. That takes the word of those that will not approve, and their approval is the simpler remedy.

Running a successor without its operator's approval was rejected too: an organiser can make up a predecessor, and so a proof of succession.

**Test.** `tests/known-issues/bug_731_*`, which is expected to fail.

**No cure keeps P151.** Take two runs in which just a quorum of the successor has approved, and all else is alike. In one, every node of it is honest. In the other, one stops for good just after the old board's last agreement is final. Nothing differs before that moment, and P151 makes the roll pass within a minute in the first run, so it passes in the second.
The successor then has one node fewer than a quorum, and can certify nothing. Nor can the old board take the roll back on the word of those that remain: the absent node may only be cut off, and the body that has not approved may be a liar. Such a word would need to be a lasting promise of more than T honest nodes never to vote there, which is a new act, a new state of the old register, and a power for those nodes to undo any change of bodies.
Nothing is lost meanwhile, and one more approval ends the wait.
