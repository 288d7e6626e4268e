# Bug 821: "Verify the result" ended in "There is no such job"

2027-01-09. In force.

A tester of the clients verified a vote in the console after a correction that came too late. The report was written, and the screen waited for ever.

**The cause.** A job is kept under the hash of the folder's manifest, so that a rerun shows no old outcome. This job itself puts the earlier manifest back.

**The fix.** It first settles which round is the folder's. If that changes, it hands over to a job under the new name. A screen that finds no job under the present name follows one that is still at work, so a reminder keeps its *Stop* through a correction too. That part has no test.

**The test.** `tests/cases/console/bug_821_the_console_shows_the_result_after_a_late_correction.py`.
