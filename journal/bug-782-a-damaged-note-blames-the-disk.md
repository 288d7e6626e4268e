# Bug 782: a damaged note of an extension is called a full disk

2027-01-09. In force. The bug is open.

A tester of the operator's tools cut the last byte off a round's `journal/extensions`. The register then never started, and the log told the operator to free some space.

A note that cannot be parsed becomes the same error as a failed write, and names no file. `tests/known-issues/bug_782_…` shows it, as an expected failure.
