# Bug 1458: `extend` was certain of a vote that a chair's close had sealed

2027-01-10. In force. Fixed.

**Found** by a tester of the core. Four servers had missed the chair's close and the seal. `extend` took their word that the board's cutoff was late enough, and told operators to announce ten more minutes.

**Cause.** A node's board may be old, which is harmless while a cutoff only grows. A chair's close lowers it.

**Fix.** While a chair can still close, a node takes its board's cutoff for no promise. It answers by the extension that it holds, and counts any vote that it has cast for a seal.

**Cost.** For a time before the planned cutoff, `extend` also asks for the status.

**Test.** `tests/cases/operators/bug_1458_*`.
