# Bug 1427: no outside audit

2027-01-10. In force. Open.

**Who found it.** The reviews of the shuffle.

**How it shows.** parmix has had no outside audit, and its package is not signed.

The shuffle rests on our own account of Groth's argument, which has not been held against the paper.

**Cause.** It takes people outside the project.

**Left to try.** Nothing that we can do ourselves.

**No test shows it.** No test can show it.
