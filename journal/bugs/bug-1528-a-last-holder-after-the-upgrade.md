# Bug 1528: after the upgrade, an id's last holder got the newcomer's code

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, when the leaver's row in the list gained a mailbox. The conversion had caused this.

**Cause.** A flag said that the list still named the last holder, and the conversion never set it.

**Fix.** The import needs no such flag now: see bug 1529. The conversion also notes that the id has passed.

**Tests.** The two tests of a store of 0.6.0 in `store/tests.rs`. The tester's script needs the programs of 0.6.0, which the tests do not build. It holds with them.
