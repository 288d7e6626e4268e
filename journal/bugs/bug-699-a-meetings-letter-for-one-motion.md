# Bug 699: a letter that was reissued during a meeting was for one motion

2027-01-09. In force.

**How it showed.** A tester of the clients reissued a code with `--out` while a motion was open. The letter named that motion, and said that voting ends in five minutes.

**Cause.** A letter took its title and dates from whichever round the desk had found. Only mail knew that a meeting's codes serve all its votes.

**Fix.** `issuer/out.rs` passes over a round that a chair has called, and writes the letter as the folder's first ones were, without dates.

**Test.** The case `bug_699_*` in `tests/cases`.
