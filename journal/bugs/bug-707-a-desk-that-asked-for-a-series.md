# Bug 707: after a change of bodies, a short outage made the desk ask for `series.json`

2027-01-09. In force.

**How it showed.** A tester of the core reissued a code while the successor's nodes were away for 8 s. The command failed at once with "cannot read series.json", though no meeting had been proposed.

**Cause.** Without an answer the desk had no round, and `out::undated` took that for a meeting.

**Fix.** It went with the rule for which vote a desk means: `undated` now asks the plan whether this is a meeting, and otherwise takes the folder's own round.

**Test.** The case `bug_707_*` in `tests/cases`.
