# Bug 1727: old nodes refused to hold again a sealed round that they had given up

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 864](bug-864-a-backup-held-a-vote-again.md), which caused it. A round was sealed and could never be decrypted, and a majority gave it up. Every old node then refused `hand-over`, saying that the vote had been held. That took away the remedy for [bug 591](bug-591-too-few-to-confirm.md).

**Cause.** A node went by its mark of the seal alone. We had seen this case, and wrongly thought a new folder remedy enough. No guide or message named it, and the refusal came after every new body had approved.

**Fix.** A sealed round no longer counts as held while the node shows a majority's fresh notices, unless it has seen the round end. Those notices already excuse an unfinished round, by the same function.

**Cost.** None beyond what giving up always costs: if the missing servers return, the old round can still get its result.

**Test.** The tester's case, in `tests/cases/change-of-bodies`.
