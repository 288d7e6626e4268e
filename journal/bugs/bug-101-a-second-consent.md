# Bug 101: a second `extend` erased the first consent

2027-01-06. In force. Fixed.

**How it showed.** In a blackout five operators signed one time, and one of them also a later one. The board was sealed at the old cutoff. Found by a
tester of the core, and a tester of the operator's tools.

**Cause.** The node's folder kept one consent.

**Fix.** It keeps a file for each, and the node takes them all.

**Test.** `a_second_consent_does_not_undo_the_first…` in `cli/tests/guides/extending.rs`. It fails without the fix, and the case that first showed the
bug now passes.

**Cost.** `consent.json` is now `consent-TIME.json`.
