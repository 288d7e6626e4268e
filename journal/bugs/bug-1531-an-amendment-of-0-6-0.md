# Bug 1531: after the upgrade, a list could take back an amendment unnoticed

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, whose list had followed an amendment under 0.6.0, and then went back.

**Cause.** The conversion took the frozen row for the list's last word.

**Fix.** It reads the list, if that is still the one that was last imported. If it is not, nothing shows whether the list had caught up, so any other value in the next import is a conflict.

**Tests.** The two tests of a store of 0.6.0 in `store/tests.rs`. The tester's script needs the programs of 0.6.0, which the tests do not build. It holds with them.
