# Bug 675: a stale mirror hung the reader of a remixed record

2027-01-09. In force.

**How it showed.** A tester of the operator's tools gave `verify --follow` a good mirror and one whose `tip.json` was from before a remix. It waited for the first record's lost blob for ever.

**Cause.** Without T + 1 servers, the reader believed the lowest claim of any source. Believing the highest would let a false one hang it instead.

**Fix.** It begins with the lowest. Whenever the download fails, or stands still, it tries the next source's claim, in a fixed order. The patience begins at ten seconds and doubles, so a slow link still ends.

**Tests.** `the_true_record_gets_its_turn_whatever_the_other_mirrors_claim`, and `tests/cases/records/bug_675_*`.

**Cost.** Each false claim costs one such wait.
