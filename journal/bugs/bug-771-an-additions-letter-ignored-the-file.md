# Bug 771: the letters of `add --out` ignored the address on file

2027-01-09. In force.

**How it showed.** A tester of the clients ran a list again after two clerks had changed an address.

**Cause.** The letters printed the given list.

**Fix.** [The new design](bug-725-an-old-list-brought-a-mailbox-back.md), which that tester did not yet have, prints what has just been filed.

**Cost.** None.

**Test.** The case `bug_771_*`.
