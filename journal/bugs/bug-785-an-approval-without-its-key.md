# Bug 785: a failed `approve` hid the key of a round that it had approved

2027-01-09. In force.

**How it showed.** A tester of the operator's tools left room on the disk for the backup alone. `approve` failed and showed no key. The node later posted the approval.

**Cause.** The mark comes before the acts, and the node completes a marked approval. The key was printed only on success.

**Fix.** If the mark is there, the command shows the key, and its error says that the round is approved. Taking the mark back would race the running node.

**Test.** `tests/cases/proposals/bug_785_*`.

**Cost.** None.
