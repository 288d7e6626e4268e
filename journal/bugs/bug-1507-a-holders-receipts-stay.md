# Bug 1507: a holder's other receipts stayed

2027-01-10. In force. Fixed.

**Found** by a tester of the changed ballot page. Release 0.6.0 does the same. "Remove my link and receipt" left a holder's other receipts in the browser. They hold no code and no answer.

**Cause.** The page removed only what was stored for the slot on the screen. On a proxy's screen, that was the giver's, from every round.

**Fix.** All that a member casts is [kept under their own number](bug-1506-a-holders-ballot-on-a-shared-device.md), and the button removes all under it, in every round.

**Cost.** None. **Test.** The tester's case, in `tests/cases/pages`.
