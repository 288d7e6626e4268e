# Bug 1703: a name that 0.6.0 had amended gave a second vote

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. It is the second story of bug 1521, with the amendment made before the upgrade.

**Cause.** The conversion noted that an id had passed only where 0.6.0 had forgotten the old name.

**Fix.** Any former name counts, as it does for a new record.

**Tests.** The tests of a store of 0.6.0 in `store/tests.rs`. The tester's script needs the programs of 0.6.0, which the tests do not build. It holds with them.
