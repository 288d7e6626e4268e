# Bug 742: a page that came back between two votes dropped its note

2027-01-09. In force.

A test of a page's absence showed this, and was then written round it. A page whose ballot had been refused came back when the next vote was over too. It showed only that vote, so the member never learnt of the loss.

**The cause.** Only a blank ballot had the note on the vote before, and each round replaced it.

**The fix.** The screen of a vote that was missed has the note too. A vote in which the page offered no ballot does not replace it.

**The test.** "A vote that the page has missed does not drop its note" in `following.test.ts`.

**The cost.** An organiser's own translation needs `before.new`, and should take that sentence out of `before.cast`, `before.unconfirmed` and `before.uncast`.
