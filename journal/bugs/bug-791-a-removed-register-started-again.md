# Bug 791: a removed register started again

2027-01-09. In force.

**How it showed.** A tester of the second fixes removed a register that had an approved series. The next proposal on it started its board, with no word of the operator's.

**Cause.** A proposal brings a removed register back unapproved, and the series' old approval then approved it again. Rounds must be removed before their register, but a series need not be.

**Fix.** A register that comes back takes the approval from its series. Doing that at the removal would have missed the folders of 0.4.0.

**Test.** `a_proposal_does_not_start_a_removed_register_on_the_old_approval_of_a_series`.
