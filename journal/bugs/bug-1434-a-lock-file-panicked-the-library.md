# Bug 1434: the consensus library's lock file caused a panic

2027-01-10. In force. Fixed in part.

**Found** by a tester of the last speed work. If `.hold` could not be opened, the library panicked, and the log sent the operator to look for disk space.

**Fix.** The board opens that file itself first, and names it in the error.

**Cost.** None.

**Test.** `tests/cases/operators/bug_1434_*`.

**What is left.** That tester also saw a node stay unready for 85 s after its `data` folder was mended. That was not looked into.
