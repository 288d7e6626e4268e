# Bug 1704: the conversion forgot a mailbox that `amend` had replaced

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. Under 0.6.0 a mailbox was amended, and a later import had the last word. After the upgrade the first export brought the replaced mailbox back, with no conflict. 0.6.0 held.

**Cause.** The conversion dropped all of a column's former values if its present one had been imported.

**Fix.** It drops them only if a list brought every one of them.

**Tests.** The tests of a store of 0.6.0 in `store/tests.rs`. The tester's script needs the programs of 0.6.0, which the tests do not build. It holds with them.
