# Bug 1560: a copy of the desk that goes stale after it has proposed is in charge on the successor

2027-01-10. In force. Open.

**Found** by a tester of the fix of [bug 1385](bug-1385-a-stale-desk-founded-a-successor.md), with no fault. The organiser proposed new bodies from a fresh copy. Before they had approved, the desk's own folder changed a mailbox. On the successor the copy was in charge, and sent that member's code to the replaced mailbox. Release 0.6.0 does the same.

**Cause.** A copy is checked only when it signs. An `amend` moves only the serial, which is not in the list that the old nodes compare.

**The fix that is left to try.** It needs no new format. While the successor's serial is still 0, `require_in_charge` asks the parent's servers for their last serial, which can no longer change. It refuses if T + 1 have a write that the copy lacks, and `take_over` treats that write as lost. `organiser/line/desk.rs` has the rule already. With the old nodes gone by then, only a serial in the successor's signed file would help.

**Test.** `tests/known-issues/bug_1560_*`, as an expected failure.
