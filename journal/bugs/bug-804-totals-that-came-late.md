# Bug 804: the projector passed over totals that came after the count

2027-01-09. In force.

A tester of the clients wrote the room's votes into `totals.toml` once the console had counted a meeting's vote. Both screens went on saying "Verified. Carried" of a lost motion. That is the usual order in a hall, since the count takes seconds.

**The cause.** An announcement was held against its report, and not against the totals that went into it.

**The fix.** It is held against both, so the console counts again by itself. The totals' fingerprint is of their text and not their place, since the count moves the file. It is taken just before they are read.
Taken at the start of the job, it would make any file that is written during the vote cost a second verification. Taken at the end, it would miss one that is saved meanwhile.

**The test.** `tests/cases/pages/bug_804_the_projector_adds_totals_that_come_late.py`.

**The cost.** Each look at the screen reads up to three small files. Totals for a vote before the latest still take `parmix chair result`.
