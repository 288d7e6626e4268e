# Bug 713: `preflight` passed a wrong clock, and skipped meetings

2027-01-09. In force.

**How it showed.** A tester of the operator's tools ran it with a clock that was a minute off, just after a proposal and for a meeting. It exited with 0.

**Cause.** It read the others' clocks from a round's status, which exists only once the board has begun the round. It never looked at a series.

**Fix.** Every node answers `GET /v1/node` with its clock, whatever it runs. The clock is now checked once, against the strictest tolerance of what is proposed. A series is checked by a vote with one motion, and its space by the most votes that the chair may call.

**Tests.** `tests/cases/meetings/bug_713_*`.

**Cost.** One more public request. Peers on 0.4.0 do not answer it, so they are left out of the comparison.
