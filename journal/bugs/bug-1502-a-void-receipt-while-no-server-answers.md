# Bug 1502: a void receipt was shown while no server answered

2027-01-10. In force. Fixed.

**Found** by a tester of a fix for [bug 1308](bug-1308-smaller-falsehoods-of-the-pages.md), which caused it. With the servers out of reach, the page showed the stored receipt of a vote that had been called off and held again.

**Fix.** That fix is undone, since a member who believes that they have voted loses more than one who cannot see a receipt. **Test.** The case of this number.
