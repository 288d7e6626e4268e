# Bug 636: a waiting page never said that it was cut off, and kept an old date

2027-01-09. In force.

A tester of the members' pages opened a link before the first vote. With the network gone, the page went on promising that the ballot would appear by itself. After a correction it kept the old title, and a date that had passed.

**The cause.** That screen was drawn once. The notice of a lost connection was only on the screens between two votes.

**The fix.** It is now the same live notice as [that of a vote to come](bug-627-an-early-member-read-that-voting-was-over.md). The page reads the agenda again after waits that grow, and whenever a date that it has announced passes with no opening.

**The tests.** `tests/cases/pages/bug_636_*`, and the waits in `web/test/unit/agenda.test.ts`.

**The cost.** A waiting page in view makes T + 1 more requests at each of those times. One that has waited long can show a corrected date up to fifteen minutes late, but not long past the old one.
