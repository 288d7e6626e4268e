# Bug 796: `extend` failed with 1 on a node without the manifest

2027-01-09. In force.

**How it showed.** A tester of the core ran it just after a restore. P20 allows only 0, 3 and 4.

**Cause.** A round without its manifest did not fit, so the command said that no round is at that step.

**Fix.** Such a round fits, and the command says to let the node run and try again, with exit code 4. So do `abort` and `give-up`.

**Test.** `tests/cases/closing/bug_796_*`.
