# Bug 737: a kill could leave a public file full of zeros

2027-01-09. In force.

**How it showed.** A reader of the code saw that `successor.json` was overwritten before its removal, like a secret. A kill in between would have stopped the desk and `propose`. The manifest of a vote that becomes a meeting went the same way.

**Fix.** Public files are only removed.

**Test.** `tests/cases/records/bug_737_*` keeps a second name for the file, which shows the zeros without a kill.

**Cost.** None.
