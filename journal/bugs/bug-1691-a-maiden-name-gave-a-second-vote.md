# Bug 1691: a maiden name gave a second vote

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. An import changed a member's name, and a late list then added her under a fresh id, exactly as the first list had her. 0.6.0 did the same.

**Cause.** The search for second votes dropped the frozen row once the name had changed, taking it for a leaver's.

**Fix.** It is dropped only when an addition has given the id to another person. Each former name is also compared at the present address. See [one way to change a row](../one-way-to-change-a-row.md).

**Cost.** A leaver whose id has passed on by a list alone needs `--other-person` to come back under a new id.

**Tests.** Two cases `bug_1691_*`, and the property in `record/tests.rs`.
