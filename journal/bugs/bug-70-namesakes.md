# Bug 70: equal titles sent votes to the wrong place

2027-01-06. In force. Fixed.

**How it showed.** Two constituencies were both titled Newport, and a meeting's totals reversed two outcomes. `submit` cast for the first of two
candidates called Jan Berg. Found by a tester of the organiser's and issuers' work, and a tester of the clients.

**Cause.** Titles could repeat, and each look-up took the first match.

**Fix.** `propose` refuses two options, or two constituencies, with one title in any language, and a title that is another constituency's name. The
look-ups refuse a name that fits several. What is a valid manifest has not changed.

**Test.** `titles_that_could_not_be_told_apart_are_refused` in `cli/tests/organiser.rs`. It fails without the fix, and both cases that first showed
the bug now pass.

**Cost.** Namesakes need something more in their titles.
