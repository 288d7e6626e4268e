# Bug 727: a restarted node served a result that it had refuted

2027-01-09. In force.

**How it showed.** A tester of the first fixes had more than T liars falsify a result, and restarted an honest node. It served and signed that result until it had verified again.

**Cause.** A verdict was stored only for a finished round, and a refuted round never finishes.

**Fix.** The flaw goes into the round's journal as soon as it is found, and the mirror starts from that note. It thus outlasts the deletion of `data` too. A failed write is tried again, and does not restart the round.

**Test.** `tests/cases/records/bug_727_…`.

**Cost.** One more file, `journal/refutation`.
