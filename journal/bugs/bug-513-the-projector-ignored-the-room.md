# Bug 513: the projector kept an outcome that votes in the room had overturned

2027-01-08. In force. Fixed before any release.

**How it showed.** A motion had 3 for and 2 against online. Two votes against from the room were added with `totals.toml` and `parmix chair result`. The console still gave the projector "Carried. 3 of 5 were in favour", as verified.

**Cause.** A job's outcome is remembered. The officer's screen drops it once the report has been replaced, and the meeting's screens did not ask.

**Fix.** They apply the same rule, and verify the vote again.

**Test.** The end of `web/test/console/meeting.test.ts`.
