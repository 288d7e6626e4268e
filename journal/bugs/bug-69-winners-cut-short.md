# Bug 69: outcomes were cut at 500 characters

2027-01-06. In force. Fixed.

**How it showed.** `finish`, `result` and `verify` named 23 of 29 winners, and did not say who had tied. Found by a tester of the clients.

**Cause.** One function both cleaned a text for the terminal and cut it short.

**Fix.** `printable` only cleans. `excerpt` also cuts, marks the cut, and is used for what a node said.

**Test.** `a_long_title_is_not_cut_short` in `cli/observer/words.rs`, and a test in `client/error.rs`. The case that first showed the bug now passes.

**Cost.** None.
