# Bug 698: on a full disk the chair is told that a call failed, while the vote is open and cannot be shown or closed

2027-01-09. Replaced by [its fix](bug-698-a-call-on-a-full-disk.md). This is the report from when the bug was open.

A tester of the clients found it in 0.4.0, and the line numbers are of that release.

- **Steps.** Fill the console's disk, and press *Call the vote*. The form shows "Cannot write .../count-...json: No space left on device". The vote has opened on the members' phones.
- The chair's screen and the projector keep the previous vote under that error, with no countdown and no *Close the vote*, until there is room. If that takes longer than the vote, the chair calls the motion a second time.
- **Promise.** P212, P208, P122; "never a wrong answer" under a fault.
- **Cause.** crates/console/src/meeting.rs: `call` returns the error of `count` after the board has taken the call, and `sitting` fails as a whole if the job's file cannot be written.
- **How bad.** A vote runs that the chair believes was not called. Nothing is lost on the board.
- **Runs.** Each script exited with 10 in 2 of 2 runs, and its control passed in 1 of 1.

`tests/known-issues/bug_698_…` shows what is open, as an expected failure. No fix of that has been tried.
