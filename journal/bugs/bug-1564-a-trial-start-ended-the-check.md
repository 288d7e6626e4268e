# Bug 1564: one trial start ended the check for an open round of 0.5.0

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1482](bug-1482-a-restored-node-refused-to-start.md), which caused it. Bodies started the new program once, went back to 0.5.0, and upgraded in mid-vote. All nodes started, gave a receipt, and could never mix.

**Cause.** We skipped the check once this version had run on the folder, since the guide says that there is no way back. Release 0.5.0 does not know that, and runs.

**Fix.** The check is skipped only for a register on which 0.5.0 has not voted since. We first asked whether the node had lost its journal, which was [bug 1699](bug-1699-a-node-that-missed-an-old-vote.md).

**Cost.** None.

**Test.** `tests/cases/upgrades/bug_1564_*`. No test has `preinst` meet such a folder.

**What is left.** A node that went back to 0.5.0, and cast no vote there, is not stopped.
