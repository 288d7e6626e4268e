# Bug 204: a seat won by lot was not told as such

2027-01-08. In force. Fixed.

**How it showed.** Two candidates tied for the only seat. The pages said that "a tie for last place was broken by lot", and the list of outcomes in `finish` said nothing. In another count the pages showed
a winner with 15 first preferences beside a loser with 83, and no stages.

**Cause.** A count told its readers only the winners, and one flag for any use of the lot.

**Fix.** A count now gives its steps, and each tie whose survivors all have seats. Each of those would have lost with another lot, so "Ann and Bo tied, and Ann won by lot" is certain.
A lot among candidates who lose anyway may still change who wins, so it keeps the general sentence. The steps leave out who else was tied, which would grow with the square of the candidates.

**Tests.** `a_seat_that_the_lot_gave_is_told_as_such_and_no_other_is` in `stv/tests/meek.rs`, and the last test in `web/test/browser/outcome.test.ts`.
