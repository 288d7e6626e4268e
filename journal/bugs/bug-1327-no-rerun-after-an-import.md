# Bug 1327: after an import with a late member, no rerun could be proposed

2027-01-10. In force. Fixed.

**Found** by a tester of the desk, who followed the guide. `propose` told them to undo a change that the desk had made.

**Cause.** `propose` held the list against the first roll, and knew nothing of the store.

**Fix.** A list that the desk has imported passes.

**Tests.** The case `bug_1327_*`.
