# Bug 1541: a chair's close voided a constituency's own questions, with no warning

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1345](bug-1345-a-close-that-voids-the-vote.md). Two borrowers had voted, and their own election needed three. The chair closed unasked, and that election had no outcome. Release 0.6.0 does the same.

**Cause.** A status listed only the groups that abort the whole round.

**Fix.** While a chair can close a round, its status also lists the constituencies that have ballots and questions of their own, and are short. It uses the test by which the seal drops their track. `chair close`, the chair's screen, Turnout and `parmix status` all take their warning from one function, and the chair must confirm.

A thousand constituencies can be short, so a status lists 32, and the warning names eight. One in which nobody has voted loses no answer, and is left out, as an empty bloc is.

**Cost.** One more question for a chair who closes while a constituency is short. **Test.** The tester's case, in `tests/cases/meetings`.
