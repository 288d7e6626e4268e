# Bug 1535: two spellings of an id with one mailbox both voted

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, with "Ann Lee" and "Mrs A Lee" as 0315 and 315.

**Cause.** The fix of bug 1410 took any name that it could not match for another person's.

**Fix.** A shared mailbox or address, or a spreadsheet's error for a name, makes them one.

**A second tester** found that the fix took a town for an address, and refused two people from Oslo. It now needs a column with a street.

**Tests.** The cases `bug_1535_*`.
