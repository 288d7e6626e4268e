# Bug 74: a constituency's settings were dropped

2027-01-06. In force. Fixed.

**How it showed.** `[constituency."Isles "]` passed, and none of its settings was used. Its local motion was never opened. Found by a tester of the
organiser's and issuers' work.

**Cause.** The check of the name trimmed it, and the look-up of the settings did not.

**Fix.** Both go through one look-up. Two tables for one constituency are refused.

**Test.** `a_constituencys_settings_hold_with_a_space_after_its_name` in `cli/tests/organiser.rs`. It fails without the fix, and the case that first
showed the bug now passes.

**Cost.** None.
