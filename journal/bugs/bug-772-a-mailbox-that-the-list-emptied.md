# Bug 772: a late member's mailbox that the list had emptied still got the code

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** A tester of the clients emptied it in `members.csv`, reissued and mailed.

**Cause.** An empty cell looked like a missing row, and a late member needs no row.

**Fix.** The rule is told whether the list has the member at all.

**Cost.** None.

**Test.** The case `bug_772_*`.
