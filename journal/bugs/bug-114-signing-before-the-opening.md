# Bug 114: the ballot page signed up to 10 s before the opening

2027-01-06. In force. Fixed.

A tester of the clients waited at the review on a device that was some seconds fast. Six signed requests left 6 s before the opening.

**Cause.** One server bears out a clock that is within 10 s of its own. That clock then overruled the same server's "not open", and Cast asked nobody.

**Fix.** If the last word was "not open", Cast makes a full look-up first, until the page's clock is a minute past the opening.

**Test.** "a device that is some seconds fast signs nothing before the opening" in `web/test/browser/beliefs.test.ts`. With the tester's own script, no request left, and the page said that voting had not opened.

**Cost.** T + 1 requests for a member who waited on the page for the opening. A fast device that no server answers can still sign early, as [security.md](../../docs/security.md) says.
