# Bug 592: a proposal that nobody approved removed a meeting's next vote

2027-01-09. In force.

A tester of the roles' guards found it.

**How it showed.** The organiser worked out the next called round's id, and uploaded stale terms with it. Each node removed that folder, and at the call destroyed its prekey. The vote could neither end nor abort. A reader of the code saw that terms could also overwrite a called round's secret, on a server that had yet to approve the series.

**Cause.** That of [bug 586](bug-586-terms-were-believed.md): an id was believed before its file was seen.

**Fix.** When the board begins a round, the node first writes its manifest, which keeps out later terms. It then discards any earlier terms of a called round, with their key and all their marks. Refusing the call would have let the organiser block the chair. No key ever replaces a round's secret.

**Tests.** `terms_take_nothing_from_a_round_that_a_chair_calls_before_or_after_them`, and `tests/cases/meetings/bug_592_*`.

**Cost.** None known.
