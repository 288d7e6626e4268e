# Bug 825: `look-up --json` said only "voted" of an aborted round's ballot

2027-01-09. In force.

**Found** by a tester of the second fixes.

**Cause.** The note on an abort went only to the terminal, and not at all if the round was named.

**Fix.** The JSON gets `"aborted": true`, and a named round's servers are asked. Its `state` stays, for the scripts that read it. That costs one more request to each server for a named round.

**Test.** The case in `tests/cases`.

**A wrong guess.** The tester also saw a repeated `paper --stub` say HAND OUT after the abort. We refused that, and an older test failed: P45 promises the same answer, always.
It is right, too. The mark holds in the rerun, whose papers go to the stubs that are signed off, so a refusal could leave the member with neither code nor paper.
