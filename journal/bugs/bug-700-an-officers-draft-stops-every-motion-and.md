# Bug 700: an officer's draft stops every motion and election of an approved meeting

2027-01-09. Replaced by [its fix](bug-700-a-draft-stopped-the-chair.md). This is the report from when the bug was open.

A tester of the clients found it in 0.4.0, and the line numbers are of that release.

- **Steps** (plain use). The series is approved with `quorum = "2 members"`. An officer saves "3 members" under *All settings*, and proposes nothing. The chair's motion is then refused: "the bodies have not approved that majority, quorum or kind of question".
- The chair's field Quorum is read-only, and a chair cannot edit settings.
- **Promise.** P215 (a change counts only once it is proposed and approved), P212, P110.
- **Cause.** `Meeting::sitting` (crates/console/src/meeting.rs) gives the form `[series]` from `round.toml`, and not from `series.json`. question.ts sends that quorum with each motion and election. The majorities and kinds come from the draft too. It is of the kind of 650 and 660, in another place.
- **How bad.** The meeting stops until an officer finds the cause. No wrong count.
- **Runs.** Each script exited with 10 in 2 of 2 runs, and its control passed in 1 of 1.

`tests/known-issues/bug_700_…` shows what is open, as an expected failure. No fix of that has been tried.
