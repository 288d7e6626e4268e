# Bug 1694: an address that `add` had replaced gave a second vote

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. A member returned at a new address, and a late row with her earlier one was then taken. 0.6.0 held.

**Cause.** Only imports remembered the row that they replaced.

**Fix.** [Every change does](../one-way-to-change-a-row.md).

**Tests.** The case `bug_1694_*`, and the property in `record/tests.rs`.
