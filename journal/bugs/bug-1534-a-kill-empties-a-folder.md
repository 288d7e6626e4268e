# Bug 1534: a kill emptied a folder of waiting letters

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who killed `amend` as it rewrote a folder from `--out`: 3 of 26 points. 0.6.0 did the same.

**Cause.** Such a folder knew its codes only from the letters, which are destroyed first.

**Fix.** The store notes the folder's codes before that.

**Tests.** The case `bug_1534_*`.
