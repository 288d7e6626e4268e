# Bug 1529: a stranger's row took a member's code, one import later

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's new rules, who settled a conflict for the member. The stranger's row then gained a mailbox, which was taken. The new rule had caused this.

**Cause.** The import looked for another name only among the cells that had just changed.

**Fix.** It looks at the row's name, unless that is the one which an amendment has replaced.

**A second tester** got past that exception twice: by a merge that kept the last holder's mended name, and by amending a stranger's name back. It now needs a word in common with the name on file, and a merge that changes the name drops the mended ones.

**Tests.** The cases `bug_1529_*`.
