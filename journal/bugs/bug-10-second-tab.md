# Bug 10: a second tab turned green for the first tab's answers

2027-01-06. In force. Fixed.

A reviewer of the casting cast "Accept" in one tab, and then pressed Cast on "Reject" in another. That tab said "Cast and confirmed".

**Cause.** Cast showed whatever receipt the browser had stored for the member. So did the look-up that Cast makes when the opening is in doubt.

**Fix.** In both cases the page now says "This ballot was not cast", and that the link has been used. A reload shows the first ballot's receipt.

**Tests.** `web/test/browser/beliefs.test.ts` has the reviewer's case, and the one with the look-up. A test in `ballot.test.ts` asserted the green bar. It now asserts
the refusal, and after a reload all that it did before.

**Cost.** None.
