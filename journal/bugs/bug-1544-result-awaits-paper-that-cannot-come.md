# Bug 1544: `parmix result` awaited paper from outside the electorate

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1342](bug-1342-paper-from-outside-the-electorate.md), whose cost it was. All four electors had voted online. `finish` said "Lost", and `parmix result`, without a record, "Lost, without the paper ballots". The pages warned of paper too.

**Cause.** `result.json` counts every mark, also that of a member whom a correction left out, or who is in another constituency than a local question's.

**Fix.** We had thought that this needs another `result.json`. But the servers already say, with signatures, which slots are marked. `parmix result` asks for that if the round has marks, and an electorate or local questions. The pages draw from a node's summary, which is no part of the record, and that now gives the electors' marks by the function that `finish` uses.

**Cost.** In such a round, `result` fetches a bit for each slot. If too few servers answer, it says as before that paper may be awaited. So does the warning on the terminal beside `--csv`.

**Test.** The tester's case, in `tests/cases/results`.
