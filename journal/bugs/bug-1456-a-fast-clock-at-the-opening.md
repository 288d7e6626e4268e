# Bug 1456: one fast clock at the opening kept a chair from closing

2027-01-10. In force. Fixed.

**Found** by a tester of the core. A node that was an hour fast led the block of the opening, and the chair was told that members could vote for an hour more.

**Cause.** A chair must wait for a least window from the opening's date. Voters checked that date only in a series.

**Fix.** With any chair they refuse a date that is over 30 s ahead. The tolerance of 1 s is not used, since checking dates closely has kept rounds shut before (753).

**Cost.** Such a leader loses its view. **Tests.** The timed case of this number, and `an_opening_that_a_fast_clock_has_dated_…`.
