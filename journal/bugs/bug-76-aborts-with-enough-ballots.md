# Bug 76: a round aborted with more ballots than it was said to need

2027-01-06. In force. Fixed.

**How it showed.** `explain` said that five ballots suffice, `status` showed six, and the round aborted. Two were of late members. Found by a tester
of the clients.

**Cause.** Ballots from late slots do not count towards `min_inputs`, on purpose. No text said so, and status did not give their number.

**Fix.** The rule stays. Status has `late_inputs`, and `parmix status` says how many more ballots are needed. `explain`, the guide and the public page
give the rule.

**Test.** `the_organiser_is_told_that_a_late_members_ballot_does_not_avert_an_abort` in `cli/tests/guides/casting.rs`, and a test of the public page.
The first fails without the fix, and the case that first showed the bug now passes.

**Cost.** One more field in `/v1/status`.
