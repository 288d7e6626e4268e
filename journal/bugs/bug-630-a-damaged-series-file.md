# Bug 630: a node served a damaged series.json

2027-01-09. In force.

**How it showed.** A tester of the results changed one byte in a node's copy. The node said "verified", and its `record.tar` did not verify.

**Cause.** The copy was written once and never checked. If it was missing, the archive just left it out.

**Fix.** Each reading checks it against its id, and without a sound one the archive is refused. A start that finds it unsound distrusts the checkpoint, and the replay writes it again.

**Test.** `tests/cases/records/bug_630_…`.

**Cost.** Mending takes a restart, which replays that register's board from its first block.
