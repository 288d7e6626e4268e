# Bug 1700: a merge and an import settled a conflict, with nobody asked

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. A copy imported an export, which made a conflict, and was merged. The desk then imported the same export, and a stranger got the member's code. 0.6.0 held.

**Cause.** The members' list settled a conflict between copies by agreeing with either side. But that side may have come from this very list.

**Fix.** That rule is deleted. Only `amend` and `import --list` settle such a conflict, as the guide says.

**Tests.** Two cases `bug_1700_*`.
