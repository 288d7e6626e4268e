# Bug 1600: one liar hid a withdrawal from a holder's next ballot

2027-01-10. In force. Fixed.

**Who found it.** A developer, while listing what one server can hide from a page.

**How it showed.** A holder's own ballot had a withdrawn candidate struck out. The ballot that they then opened for another member offered that candidate, if the one server that was asked left the withdrawal out.

**Cause.** Each of a holder's ballots has its own knowledge of the round. What T + 1 servers had said with the opening was passed only to the one on the screen when an answer came, and a page at rest gets no answers.

**Fix.** Each ballot is told the withdrawals, any rumour of an end and the servers' time before it begins.

**Cost.** None in a healthy round.

**Test.** `tests/cases/pages/bug_1600_one_liar_hides_no_withdrawal_from_a_holders_next_ballot.py`.

**Left.** A chair's close reaches a further ballot with the next answer of the watch, as before.
