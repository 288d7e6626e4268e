# Bug 1366: after many changes to the roll, a chair's short vote never opened

2027-01-10. In force. Fixed in part.

**How it showed.** A tester of the limits reissued 40,000 codes, and called votes of 20 and 25 s on crowded cores. Four of four never opened, and aborted at their cutoffs with nothing in the log.

**Cause.** A round repeats every change before it opens, 1,024 to a block. The chair allowed a fixed 5 s for that. Once the least window no longer fits before the close, the vote cannot open.

**Fix.** The allowance grows by 500 ms for each such block, which is four times what the tester measured. The count comes from the servers' agreed status. Time that a vote spends being announced counts towards it.

**Cost.** With 40,000 changes the shortest vote is called for 45 s in place of 25. The chair can still close it once the least window has passed.

**Tests.** The case of this number in `tests/cases/meetings` looks at the times of a call after 1,024 changes. The tester's case is in `tests/cases/timed`.

**Left.** Nothing says so when a called vote can no longer open, for this or any other delay. `preflight` does not count the copies on disk. Copying the changes at all is the real cause, and ending that needs a new format.
