# Bug 599: a late correction stranded the organiser

2027-01-09. In force.

**How it showed.** A tester of a round's life proposed a correction that the bodies had not approved when the first round opened. `finish` then waited for ever. Turning a proposed vote into a meeting failed with words about box keys.

**Cause.** `manifest.json` is what was proposed last, and `finish` took it for the round in force. In the second case the test for "unchanged" built a series from a round's keys, and passed that error on.

**Fix.** `finish` asks the board first. It waits while the correction may still win. Once the earlier round can no longer be aborted, it puts that manifest back and says so. A change of kind counts as a change.

The first fix put it back as soon as that round had opened. A tester of the fix then had the bodies abort it and approve the correction, and the folder said "aborted" for good. Only a fact that cannot change may overwrite the manifest.

**Tests.** `tests/cases/meetings/bug_599_*`.

**Cost.** If the nodes are silent when `finish` starts, it learns later that the correction lost, and must be run again.
