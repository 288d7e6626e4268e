# Bug 1526: a mended late list undid an import

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who mended a slip in a mailbox that an import had replaced meanwhile. 0.6.0 did the same.

**Cause.** `add --list` contested only amendments.

**Fix.** It asks whether the value on file is still that of the last row added. If not, both sides have changed it.

**Tests.** The case `bug_1526_*`.
