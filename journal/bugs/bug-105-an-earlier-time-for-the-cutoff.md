# Bug 105: `extend` called an earlier time the cutoff

2027-01-06. In force. Fixed.

**How it showed.** After an extension, an operator named an earlier time and was told that it was now the cutoff. Found by a tester of the operator's
tools.

**Cause.** A node's `on-board` means that time or a later one, and the command printed the time that was asked for.

**Fix.** If a majority has signed a later time, the command names that and exits with 4.

**Test.** `a_second_consent_does_not_undo_the_first_and_an_earlier_time_is_not_called_the_cutoff` in `cli/tests/guides/extending.rs`. It fails without
the fix, and the case that first showed the bug now passes.

**Cost.** Before it says "certain", it asks for the nodes' status, which takes up to 2 s.

The first fix caused a bug, which its tester found. Operators who signed at once while a node was silent were told of a later cutoff that nobody had signed, since the signers were
counted before the states were read. They are now counted afterwards too. `operators_who_sign_together…` shows it.
