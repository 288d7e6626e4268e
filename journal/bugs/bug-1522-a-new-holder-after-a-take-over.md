# Bug 1522: after a take-over, an id's new holder got a second vote

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, whose lost desk had given Zed the id 7. The backup added him as 31. 0.6.0 did the same.

**Cause.** An id that another copy had added again was not counted among the rows that cannot be compared, and an import compared only late ids.

**Fix.** It is counted, and compared when it is filed.

**A second tester** found that the fix stopped every addition, if the id added again was that of a father whose son had his name and address. Such a row is now compared only if it is not plainly the person on file.

**Tests.** The cases `bug_1522_*`.
