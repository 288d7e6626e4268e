# Bug 596: a withdrawn round's page said that it would open

2027-01-09. In force.

A tester of the results corrected a vote, and read the old round's public page. It gave the old opening.

**The cause.** The page went by the phase of the round's own chain, which a withdrawal does not touch.

**The fix.** The status now has the register's standing. Of a withdrawn round the page says that it will never open, and shows no times and no stall.

**The test.** `tests/cases/pages/bug_596_a_replaced_rounds_page_*`. The fix costs nothing.
