# Bug 638: the report missed changes that were in no log

2027-01-09. In force.

**Found** by a tester of the results, in two ways. A copy of the desk marked a member, the vote was held again, and the report said that the logs and the board agree. And a stolen key's reissue was not listed if the true desk had made no change.

**Cause.** The accounts skipped inherited marks. And an empty log was taken for no log.

**Fix.** An inherited mark needs a logged mark with its desk and stub. A desk's own folder always counts as a log, and so does any file given with `--log`.

**Tests.** The tester's two cases, and one in which the inherited mark is logged, in `tests/cases`.

**A tester of the fix** used stub 1 in two votes, and the first vote's line accounted for the second's unlogged mark. The log now notes each mark's slot. A line counts if it is of the round that this one follows, or of the same member.

**Cost.** After two corrections, a mark that 0.4.0 logged, or that had no certain answer, is listed as in no log.
