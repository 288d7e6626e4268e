# Bug 782: a damaged note of an extension was called a full disk

2027-01-09. In force. Fixed in part.

**How it showed.** A tester of the operator's tools cut the last byte off a round's `journal/extensions`. The register then never started, and the log told the operator to free some space.

**Cause.** A note that could not be parsed became the same error as a failed write. So did a damaged note of confirmations or of a released shuffle.

**Fix.** All three name the file, and say to restore the node. The last two no longer stop the register: the server leaves that job to the others.

**Not done.** The node could start without the note, and hear the extension again. But operators were told "certain" on its word that it votes for no earlier seal, and it might do so before it hears.

**Test.** `tests/cases/operators/bug_782_…`.

**Still open on 2027-01-10.** A damaged note of an extension stops a register on that node until it is restored. Expected to fail: `bug_782_*`.
