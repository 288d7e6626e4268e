# Bug 202: "You can still vote" after the end, and "Voting opens on…" for ever

2027-01-08. In force. Fixed.

**How it showed.** After the nodes had removed a round, or with the servers blocked after the cutoff, the page said "You can still vote". A page that was opened early kept saying when voting would open.
The public page said "Voting is open" 28 s past the cutoff.

**The cause.** Each sentence was drawn once, from the last answer or from the lack of one. Nothing said how long an answer holds.

**The fix.** An answer holds until the next planned change, which is the opening or the close. Then the words change by themselves, and the page asks again: see [what a page knows](../what-a-page-knows.md).
The public page calls voting open only before the close, and while its node answers and has caught up.

**What stays.** A page cannot tell a removed round from a network that blocks the servers, since no server signs that it has removed one. It names both.

**Tests.** `web/test/browser/knowledge.test.ts` has the early page, the blocked one and the removed round. The public page's is "voting is called open only before the close, and while the node answers".
