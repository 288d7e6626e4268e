# Bug 19: the pages said "Carried" of a motion that the meeting defeated

2027-01-06. In force. Fixed.

A reviewer of the pages held a vote of three to two, and added four votes against from the meeting. `parmix result --add` said Lost. The checker said "Carried", with a
grey hint about meetings below the last question.

**Cause.** The pages know only the online ballots, and their headlines did not say so. Totals from a meeting are not on the board, so no page can add them.

**Fix.** Every headline on every page says "online", for elections and quorums too, since a constituency's line shows nothing else. The caveat is a notice above the first outcome.

**Test.** `web/test/browser/floor.test.ts` is the reviewer's case. Five other test files follow the new headlines.

**Cost.** A vote with no meeting has the notice too.
