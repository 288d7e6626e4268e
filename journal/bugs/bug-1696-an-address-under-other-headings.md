# Bug 1696: two spellings of an id at one address both got a vote

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. The street's column was headed "road", and `address_columns` named it. 0.6.0 did the same.

**Cause.** The check knew only the usual headings.

**Fix.** It takes the plan's columns, and the first of them for the street.

**Tests.** The case `bug_1696_*`.
