# Bug 692: `chair close` is refused for a vote that opened late, and blames the chair's clock

2027-01-09. Replaced by [its fix](bug-692-a-vote-that-opened-late.md). This is the report from when the bug was open.

A tester of the core found it in 0.4.0, and the line numbers are of that release.

- **Steps.** A series with the default `least_window`. A vote opens over 5 s after its `open_ms`, here since two nodes pause for 14 s across an announced opening. All nodes are well again, everybody votes, and the chair closes.
- **Came.** Exit 1: "the board refuses to close vote 1: the series does not allow this wording or these times. Check this machine's clock". The clock is right. It works only once nearly `least_window` has passed since the real opening.
- **Promise.** P120: "`chair close` closes the open vote as soon as the series allows". P64.
- **Cause.** `post_close` (crates/office/src/chair.rs) counts the least window from the manifest's `open_ms` plus 5 s. The board counts from the real opening (`allows_close`, crates/protocol/src/state/progress/from_register.rs). The console uses the same function.
- **How bad.** Minor: a false refusal with wrong advice, for up to `least_window`.

`tests/known-issues/bug_692_…` shows what is open, as an expected failure. No fix of that has been tried.
