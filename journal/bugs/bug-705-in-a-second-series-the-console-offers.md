# Bug 705: in a second series the console offers the first series' report for the new vote

2027-01-09. Replaced by [its fix](bug-705-the-first-series-report.md). This is the report from when the bug was open.

A tester of the clients found it in 0.4.0, and the line numbers are of that release.

- **Steps** (plain use). Hold a rehearsal, have the bodies end the series, and propose it again in the console. Call "Real motion". Its count fails with "move it away", which nobody can do in the console. Under *Reports to print*, *Vote 1* gives the rehearsal's verified report.
- **Promise.** P121, P207, P212.
- **Cause.** The same as 633 (life N5): `votes/N` is named by the number alone. The console has its own copy of that path, `Meeting::folder_of` (crates/console/src/meeting.rs), and `reports` lists whatever file is there. Mend it with 633.
- **How bad.** No result on the projector for as many votes as the first series had, and another vote's report in its place. That report does bear its own title.
- **Runs.** Each script exited with 10 in 2 of 2 runs, and its control passed in 1 of 1.

`tests/known-issues/bug_705_…` shows what is open, as an expected failure. No fix of that has been tried.
