# Bug 1523: a paper voter who returned was told to take another id

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who added Ann Lee again as Ann M. Lee. Under the advised new id she had a paper and a code. The fix of bug 1325 had caused this.

**Cause.** The refusal went by the exact name, and a revoked member with a mark stood in nobody's way.

**Fix.** A row that is plainly the same person's keeps the id and its mark. A revoked member with a mark counts as having a vote when a newcomer is compared.

**Tests.** The case `bug_1523_*`.
