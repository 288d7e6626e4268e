# Bug 888: a mailing sends the code of a later namesake's slot

2027-01-09. In force.

**Found** by reading, while closing [bug 722](bug-722-two-desks-two-spellings.md), and then shown with real processes. Two desks add one person in two spellings, and the later gets no answer. Nobody revokes it.
If a new export of the members' list has the later spelling, `parmix mail` sends that slot's code, and the person has two.

**Cause.** A mailing takes its codes from the register's changes, and compares no ids. The rule of `later_namesakes.rs` guards only changes.

**Open.** No fix was built, since it was shown minutes before the release was frozen. The mailing and the resend could put each listed late member with no addition on file through that rule, and name those whom it refuses.
A mark of the confirmation in the request's id would let any desk revoke the slot, and end both bugs.

**Test.** `bug_888_*`, which is expected to fail. Its control revokes the later id, as the repeated addition asks.
