# Bug 777: a member who was early for a meeting heard nothing of it

2027-01-09. In force.

A tester of the clients approved a meeting on an earlier vote's letters, and opened a link before the first call. The page showed only the old vote.

**The cause.** It spoke of a meeting only if the round on the screen belonged to one.

**The fix.** It goes by the agenda, and by that round only while it has none.

**The test.** `tests/cases/pages/bug_777_*`. The fix costs nothing.
