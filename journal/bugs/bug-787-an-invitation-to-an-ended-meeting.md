# Bug 787: `mail` invited everyone to a meeting that had ended

2027-01-09. In force.

**How it showed.** A tester of the clients mailed after `end-series`.

**Cause.** The series came from the folder, and the board was never asked.

**Fix.** [It is asked now](bug-773-a-meeting-on-earlier-letters.md), at the start and as the mailing goes.

**Cost.** None.

**Test.** The case `bug_787_*` covers the start.
