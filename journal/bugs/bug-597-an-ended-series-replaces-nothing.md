# Bug 597: approving a series that had ended deleted its correction

2027-01-09. In force.

**How it showed.** A tester of a round's life had a slow body approve the first id of a meeting, after the others had ended it. That body could then never approve the correction.

**Cause.** `approve` took every standing past "proposed" for "the others have started it", and tidied away the vote's other proposals, later ones too.

**Fix.** A proposal with a final standing replaces nothing, and `approve` says that it has ended. No approval removes a later proposal. The rest is in [bug 583](bug-583-approve-deleted-a-board.md).

It is not refused, since a restored node approves an ended series to run its board again.

**Test.** `a_body_that_declined_a_series_helps_to_end_it_and_a_late_approval_keeps_its_correction`.

**Cost.** None.
