# Bug 1701: `preflight` passed a certificate that had yet to begin

2027-01-10. In force. Fixed.

**Found** by a tester of the last repairs. With next month's certificate on the disk, `preflight` said "ok", and told the operator to reload it. After a restart no member could reach the node.

**Cause.** The check read only a certificate's end, both to grade it and to tell which of two is the better. The node itself reads both dates.

**Fix.** A certificate fails before its start, with that date and a hint at the clock. The advice to reload is given only for one that is valid now.

**Cost.** None.

**Test.** `tests/cases/operators/bug_1701_*`, which fails without the fix.
