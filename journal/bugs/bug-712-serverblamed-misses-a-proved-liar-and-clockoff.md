# Bug 712: alerts that slept between rounds

2027-01-09. In force.

**How it showed.** A tester of the operator's tools had a server lie. `parmix_blamed_servers` was 1 for 0.2 s, and gone with the round. Between a meeting's votes there was no metric of the clock.

**Cause.** Every metric belonged to a live round, also those about the machine, and each short vote's label began an alert's wait anew.

**Fix.** The clock, its source and the disk have series without a label, which the alerts now use. The node remembers a finished round's blame for a day, and a refuted record for as long as it runs.
`NoNodeToSpare` has a series for a meeting's hours. `OwnCallFails` fires at once within ten minutes of a cutoff, since the call is made only during a vote.

**Tests.** `tests/cases/meetings/bug_712_*`.

**Cost.** `TimeNotAuthenticated` also fires between rounds. A node that restarts shows the blame again only once somebody reads that round.
