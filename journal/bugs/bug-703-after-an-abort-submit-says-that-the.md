# Bug 703: after an abort, `submit` says that the void ballot "stands"

2027-01-09. Replaced by [its fix](bug-703-a-void-ballot-that-stands.md). This is the report from when the bug was open.

A tester of the clients found it in 0.4.0, and the line numbers are of that release.

- **Steps** (plain use). Cast with `submit`. The vote is aborted, and its rerun opens. Run `submit` again with the manifest that you have. It says "this member has already submitted, and the first submission stands" (exit 3).
- With the old `receipt.bin` there it exits with 0: "You have cast a ballot already, and the first stands" (seen once). Neither names the abort or the rerun. With `--url` both rounds are listed as "Annual vote (corrected)", which is 639.
- **Promise.** P140, P76. It is 626 in another client, and mending the pages will not mend it.
- **Cause.** crates/cli/src/member/submit.rs never asks for the round's standing.
- **How bad.** A member who trusts it has no vote in the rerun.
- **Runs.** Each script exited with 10 in 2 of 2 runs, and its control passed in 1 of 1.

`tests/known-issues/bug_703_…` shows what is open, as an expected failure. No fix of that has been tried.
