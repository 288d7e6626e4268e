# Bug 1697: after a take-over, an import undid amendments of a member who had been added again

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. The lost copy had added an id again. In the backup, an export with a new street put a replaced mailbox back. One with a new column filed the leaver again, who got the newcomer's code. 0.6.0 held.

**Cause.** For such a row any news in any cell had the list's whole row filed, past the three-way rule.

**Fix.** The row is merged like any other. The doubt ends only by `import --list`, or when the list brings quite another name, whose whole row is then taken.

**Cost.** A member whose mistaken revocation was undone by a lost copy needs `import --list`.

**Tests.** Two cases `bug_1697_*`.
