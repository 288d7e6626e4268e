# Bug 620: a moved member's letter had the old constituency, and did not say that the old code is void

2027-01-09. In force.

**How it showed.** A tester of the office read the mail merge after `issuer move`, and a tester of the mail printed `replaces`.

**Cause.** The merge copied the list's row. `replaces` went by the code's version, and the first code of a late slot looked like its member's first.

**Fix.** In a merge, a printed letter and a mail, a late slot's constituency comes from the slot, so it is right at every desk. The desk that moves a member also files it, for the search.
`replaces` is true if the register shows the person in more than one slot, which also covers a member who is added again.

**Cost.** Letters for additions and moves fetch the register's changes once.

**Tests.** The cases `bug_620_*`.
