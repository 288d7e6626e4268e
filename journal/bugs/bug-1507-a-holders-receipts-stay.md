# Bug 1507: a holder's other receipts stay

2027-01-10. In force. Open.

**Who found it.** A tester of the changed ballot page. Release 0.6.0 does the same.

**How it shows.** "Remove my link and receipt" leaves a holder's other receipts in the browser.

They hold no code and no answer.

**Cause.** The page removes only what is stored for the slot on the screen.

**Left to try.** Remove what is stored for each of the holder's slots.

Expected to fail: `bug_1507_*`.
