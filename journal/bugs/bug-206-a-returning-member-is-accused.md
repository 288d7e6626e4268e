# Bug 206: a member who came back was warned that someone else had their link

2027-01-08. In force. Fixed.

**How it showed.** A member opened their link on a second device, or after the browser had dropped its storage. The page said "Your link has already been used", and its first note was a warning that someone else might have the link.

**The cause.** The page took "this browser did not cast it" as a sign of theft. It is nearly always the member's own ballot.

**The fix.** The page says "Your ballot is in", then when it went in, and then how to object. The bar stays neutral, and says only that a ballot was cast with this link. A member who has reviewed other answers is still told that those were not cast.

**Test.** "a member whose first three servers are dead is told that their ballot is in, and not accused", in `web/test/browser/knowledge.test.ts`, clears the storage. The test of a stolen link still requires the thief's code on the screen.
