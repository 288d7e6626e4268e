# Bug 642: a replaced code, and the checker's user, were told untrue things

2027-01-09. In force.

A tester of the members' pages found four sentences that were written for one vote, or for the ballot page, and were shown elsewhere too.

| the page said | but | it now says |
|---|---|---|
| nothing was accepted with a replaced or revoked code | it had cast in an earlier vote | that nothing was accepted this time |
| to come back with the same code | that had been replaced before the opening | to come back with the newest code |
| in the checker, that the result appears by itself | the checker follows nothing | to come back after the close |
| in the checker, that too few servers had answered | all had said that voting was not open | that voting has not opened |

**The tests.** `tests/cases/pages/bug_642_*`.

**Before the opening** the page made no look-up, so a member could wait for a short vote with a void code. It now makes one in the first round to come, and says so if T + 1 servers call the code replaced or revoked.
That costs an early visitor one request. One liar can still put the news off until the review, as at any other time.
