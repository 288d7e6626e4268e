# Bug 795: a withdrawn candidate passed before a successor started

2027-01-09. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md).

**How it showed.** A tester of the second fixes corrected a rerun on a successor, and put a withdrawn name back. `propose` and `approve` took it, and the board would throw it out only after the roll had passed.

**Cause.** Only the first proposal after the change asked the old board. A correction asked the successor, which knows nothing until it starts.

**Fix.** Both commands ask the old board about the round that the vote holds again. A body that joins has no old register, and does not.

**Test.** `mended/bug_795_*`.

One case covers `propose`. The other covers `approve`, with a correction that was made while every node was down, and fails on a build without that check.

Both checks pass a proposal if the old board does not answer, as the first draft of that case showed just after a restart. The successor then throws the round out, and the organiser corrects it.
