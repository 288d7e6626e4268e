# Bug 1532: after a merge, the right export did not undo a mistaken one

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who merged a copy that had imported two swapped mailboxes. 0.6.0 did the same.

**Cause.** A merge counted the other copy's import as a change by the desk, so this folder's export seemed merely to lag.

**Fix.** The merged value becomes the one shared with the list. This folder's earlier value may be the older or the right one, so an export that brings it back is a conflict. The cost is that an old export which is only saved again stops the mail after such a merge.

**Tests.** The case `bug_1532_*`.
