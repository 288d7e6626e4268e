# Bug 781: a node that was restored between rounds was ready without its board

2027-01-09. Replaced by [membership runs a board](../membership-runs-a-board.md).

**How it showed.** A tester of the operator's tools did only what `restore` prints, and did not approve the register again.

**Cause.** Readiness knew only approved registers.

**Fix.** A proposed register with no journal, in its term and not abandoned, makes the node unready. `/readyz` gives the command. A node that was never restored has a journal from its founding key, so declining a vote is no fault.

**Test.** `tests/cases/operators/bug_781_…`.

`preflight` fails for it too, and `parmix_register_ready` is 0, so `RegisterNotReady` fires. [Bug 803](bug-803-ready-and-out-of-every-vote.md) is the same for a series.
