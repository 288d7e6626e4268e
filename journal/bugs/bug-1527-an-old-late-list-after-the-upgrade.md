# Bug 1527: after the upgrade, an old late list undid an import

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who ran a late list again on a converted desk. The conversion had caused this.

**Cause.** A converted record has no earlier rows of `add`, so any row was news.

**Fix.** By the fix of bug 1526 such a row is a conflict. It cannot be called a repeat, since 0.6.0 did not say which values came from `add`.

**A second tester** found that this put every changed late member in conflict, missed a mailbox that had been emptied, and let a late member's first row be added under a new id. The conversion now counts every former value as given to `add`, so such a row is a repeat, and is compared with newcomers. The three scripts hold with the programs of 0.6.0.

**Tests.** The two tests of a store of 0.6.0 in `store/tests.rs`. The tester's script needs the programs of 0.6.0, which the tests do not build. It holds with them.
