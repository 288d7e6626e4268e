# Bug 131: a revoked late member came back into the electorate

2027-01-06. In force. Fixed.

**How it showed.** The second issuer's `add` was cut short, and the first then revoked the member. Run again, the `add` filled the slot, and `paper` said HAND OUT. Found by a tester of the issuers' tools.

**Cause.** An unfinished addition was taken up without the test for a slot that the other issuer has voided.

**Fix.** Such an addition counts as over. One that was already on its way can still fill the slot, so `paper` refuses a late slot that may be void.

**Test.** `an_addition_that_was_cut_short_does_not_fill_a_slot_that_the_other_issuer_has_voided` in `cli/tests/guides/corrections.rs`.

**Cost.** A late member whom one issuer has reissued and then revoked gets no paper from the other.
