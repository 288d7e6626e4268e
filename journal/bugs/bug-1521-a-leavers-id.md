# Bug 1521: a leaver's id gave a member a second vote

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who added member 9's name and address under the revoked id 7. Both codes voted. 0.6.0 did the same.

**Cause.** Two ids of the roll always counted as two people.

**Fix.** They count so only while neither has passed on, and the addition changes no cell.

**A second tester** got the same by amending the leaver's row first. Any change of a name now counts as the id's passing.

**Tests.** The cases `bug_1521_*`.
