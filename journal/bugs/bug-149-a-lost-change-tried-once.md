# Bug 149: a lost change that could not be put back at once was never tried again

2027-01-06. Replaced by [a-board-with-a-change-never-begins-again](../a-board-with-a-change-never-begins-again.md).

**How it showed.** A developer found it by reading the repair of [bug 61](bug-61-lost-changes.md). On a board that had begun again, a late member's paper mark had to wait for the other issuer's half of the addition.
It was named once, and no later command sent it. A liar could also answer with the receipt from the lost board, and the change then passed for put back.

**Cause.** Only the first and the last change were looked up, and both had got through. A receipt does not say on which of the two boards it was given.

**Fix.** `issuer.secret` notes that a repair has begun. Every command repeats it until each change is refused, or shown by T+1 servers. `invite` warns if too few servers answered for it to look.

**Tests.** `a_change_that_could_not_be_put_back_at_first_is_tried_again` and `a_liar_s_receipt_from_a_lost_board_does_not_pass_for_a_change_that_is_put_back` fail without the fix.

**Cost.** A new kind of note. While a change cannot be put back, each command spends a quarter of its patience on it.
