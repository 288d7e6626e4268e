# Bug 626: after an abort the page said that the ballot stood

2027-01-09. In force, but for the wait of an open page, which [a later entry](../between-two-votes.md) has ended. What is called open below was so then.

A tester of the members' pages cast a ballot and had the vote aborted. The page kept its green bar, with a word of the abort below the first screen. The rerun then said that the last ballot "was cast and confirmed". A member who believed that had no vote.
A receipt that stayed open did not show the rerun, even after it had learnt of the abort.

**The cause.** Only the card with the result knew of an abort, and it kept that to itself.

**The fix.** The abort is part of the round's state, `Servers.isAborted`, whether an overview or the agenda showed it. It also counts as a close, which ends the page's rest.
Every last screen of a round is drawn through `showOutcome`, which puts "This vote was called off" in its place. The next ballot says that the member must vote again.

A page that was hidden or at rest can go from its receipt straight to the rerun, and never see the abort. If the new manifest corrects the old round, that proves it. A meeting's second call names no earlier one, so the page asks how the last round ended.
It does not wait for the answer, since liars could then hold up every vote of a meeting. The note changes when the answer comes.

The first fix left a hole. A page rests as soon as T + 1 servers have shown the opening, so one liar among them kept the others' "it has ended" short of T + 1, and the bar stayed green. One server's word now makes the page ask the others, once.

A tester of the fix opened the link afresh in a rerun that had itself been corrected, and so does not name the aborted round. Asking for the agenda would cost connections while the vote is open. So any fresh ballot, in a browser that has sent one in another round, says that the earlier one does not count here. That is true either way.

**The tests.** "A receipt gives way to its vote's abort", "one server cannot hide an abort" and "a page that missed an abort" in `web/test/browser/following.test.ts`, and `tests/cases/pages/bug_626_*` on real nodes.

**A receipt that is left alone** asked only every 10 to 20 minutes until the cutoff, and so missed a shorter rerun. That wait was chosen for millions of members, and small votes had it too, though only they are held again so fast.
It is now 1 to 2 ms for each member, and at least 1 to 2 minutes. If every member left a receipt in view, each of nine servers would have 300 handshakes a second, up to 600,000 members. A shorter wait would cost a member who only reads the receipt further connections.
To be missed, a rerun must now close within that time of the abort, which would ask 500 ballots a second of a large roll. "A receipt that is left open" tests the shorter wait. With 2.4 million members nothing has changed, so the bug stays open, as `known_issue_626` shows.

**The cost.** The pages have eleven new sentences, so an organiser's own translation needs those before `parmix pages` takes it again. With bugs 625 and 627 the ballot page grew by 5.6 KB, or 1.9 KB compressed.
