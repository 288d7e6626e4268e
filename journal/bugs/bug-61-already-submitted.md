# Bug 61: `submit` said "already submitted" of a counted ballot

2027-01-06. In force. Fixed.

**How it showed.** [changing-the-roll](../changing-the-roll.md) admitted it, and a reviewer of the known issues listed it. An issuer can sign its half of a ballot afresh, and get that onto the board first.
The member's own bytes are then refused, although the ballot counts.

**Cause.** `submit` knew its ballot only by its bytes.

**Fix.** After that refusal it looks the slot up. If the ballot there has the same ciphertext and proof, its receipt is the member's. If the look-up gives no ballot, the outcome is unknown, and the ballot keeps waiting.

**Test.** `a_ballot_that_an_issuer_has_signed_afresh_is_not_called_refused` in `cli/tests/guides/casting.rs` fails without the fix.

**Cost.** One look-up after such a refusal.
