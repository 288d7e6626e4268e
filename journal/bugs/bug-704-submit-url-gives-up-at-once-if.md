# Bug 704: `submit --url` gives up at once if its node is restarting

2027-01-09. Replaced by [its fix](bug-704-a-node-that-is-restarting.md). This is the report from when the bug was open.

A tester of the clients found it in 0.4.0, and the line numbers are of that release.

- **Steps.** Stop n0 for five seconds, and run `submit LINK --url n0` with no `--patience`. It exits with 4 at once, an hour before the close. With no fault it did the same just after `chair call`, on a 404 from a node that had not yet begun that round (seen once).
- **Promise.** P76; member.md, "Leave the command running: it keeps trying for as long as the vote could still be extended".
- **Cause.** `connect` (crates/cli/src/member/submit.rs) asks for the manifest once, outside the loops that retry.
- **How bad.** Minor: it says "try again later", and claims no receipt.
- **Runs.** Each script exited with 10 in 2 of 2 runs, and its control passed in 1 of 1.

`tests/known-issues/bug_704_…` shows what is open, as an expected failure. No fix of that has been tried.
