# Bug 808: a vote was proposed on a register that every node had removed

2027-01-09. In force.

**How it showed.** A tester of the second fixes did that. Every body approved, and the round never began.

**Cause.** The nodes keep their journals, so the board rightly does not begin again without its changes to the roll. But no node has its blocks, and nothing said so.

**Fix.** `propose` refuses if every node says that it has removed the register. One node that keeps it can give the others its board.

**Test.** `tests/cases/proposals/bug_808_*`.
