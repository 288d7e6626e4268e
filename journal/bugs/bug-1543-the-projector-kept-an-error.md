# Bug 1543: the projector kept an error after the totals were mended

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1340](bug-1340-two-outcomes-of-one-vote.md). The officer uploaded totals with a slip, and then the right ones. The projector stayed on the error, and the chair's report to print still had the outcome of the online ballots alone.

**Cause.** Only a verification that had passed knew which totals it had read, so a failed one never went out of date. That began to matter once the chair read the officer's file. And any report that existed was offered.

**Fix.** The console remembers the totals with which each verification began, and begins a failed one again when they change. The latest vote's report is offered only once its verification has passed.

**Cost.** A failed verification is tried once more after a restart of the console.

**Test.** `bug_1543_the_chair_prints_the_outcome_of_the_mended_totals`.

**Left.** By reading, the console does not make the report on an earlier vote of a series again when its totals change. `parmix chair result NUMBER` does.
