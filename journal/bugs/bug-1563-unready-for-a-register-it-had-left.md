# Bug 1563: a node was unready for a vote on a register that it had left

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1387](bug-1387-ready-with-nothing.md), which caused it. A body removed a register, and its node was off until a week after a meeting there. It then said for good that it had yet to fetch that meeting's files.

**Cause.** A proposal that is over does not bring a removed register back, so its file is refused. The new rule excused a removed register, and not the votes on it.

**Fix.** It excuses those too.

**Cost.** None.

**Test.** `tests/cases/restores/bug_1563_*`.
