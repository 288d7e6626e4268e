# Bug 1527: after the upgrade, an old late list undid an import

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who ran a late list again on a converted desk. The conversion had caused this.

**Cause.** A converted record has no earlier rows of `add`, so any row was news.

**Fix.** By the fix of bug 1526 such a row is a conflict. It cannot be called a repeat, since 0.6.0 did not say which values came from `add`.

**Tests.** The two tests of a store of 0.6.0 in `store/tests.rs`. The tester's script needs the programs of 0.6.0, which the tests do not build. It holds with them.
