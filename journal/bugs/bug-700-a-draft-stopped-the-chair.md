# Bug 700: an officer's draft stopped the chair

2027-01-09. In force.

A tester of the clients saved another quorum for an approved meeting, and proposed nothing. Every motion was then refused.

**The cause.** The chair's form took its quorum, majorities and kinds of election from `round.toml`.

**The fix.** They come from the chair's `series.json`, and the form is drawn again if they change.

**The test.** `tests/cases/meetings/bug_700_*`. The fix costs nothing.
