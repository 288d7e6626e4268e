# Bug 780: a finished round's damaged blob was set aside, and not fetched

2027-01-09. In force.

**How it showed.** A tester of the core damaged small blobs and a checkpoint. About one start in 15 left a blob missing.

**Cause.** A reading on another thread outlived the round's stay in memory, and set the blob aside after the node had judged its copy whole for good.

**Fix.** The node looks at a whole copy again after ten seconds, and then at doubling pauses of up to an hour.

**Test.** The tester's case rests on a race, and needs dozens of starts. `tests/cases/records/bug_780_…` brings about what the race leaves: it deletes a blob after the verdict, while nobody reads the round. It fails on a build that never looks at a whole copy again.

**Cost.** One `stat` for each blob at each look.
