# Bug 745: a reminder overwrote why members got no code

2027-01-09. In force.

**How it showed.** A review had noted it.

**Cause.** Both kinds of mailing wrote `not-mailed.csv`.

**Fix.** A reminder writes `not-reminded.csv`. It shows who had not voted, so the last `forget` destroys it too.

**Cost.** One more file.

**Tests.** The case `bug_744_*`.
