# Bug 871: the upgrade could not make new pages once the first vote was over

2027-01-09. In force.

A tester of the clients and one of the operator's tools both followed the changelog's step, "run `parmix invite` again". It wrote nothing if the first vote had been aborted, or corrected and then removed, or was a meeting that had ended. Twice it said to try again later, which could never help. So later votes stayed on the pages of 0.4.0, which can lose a ballot (680).
With `--unapproved` it wrote the pages, and also every letter again, for the dead vote.

**The cause.** The pages serve a register's whole term, but `invite` first asked whether its folder's own round was live, and asked the round, which has no status once it is removed.
This is the second fault in that one step, after [823](bug-823-two-steps-of-the-upgrade.md). We had tried it only on a vote that ended well.

**The fix.** `invite` already asked the register's board how the vote stands. If that says that it is over, and the folder's pages or letters are out, it writes the pages and no letters. After an abort it still exits with 5, so a script that sends letters next still stops.

**The test** is `tests/cases/pages/bug_871_*`, with all three ends, with and without `--unapproved`. Nine of its 18 checks fail without the fix.
