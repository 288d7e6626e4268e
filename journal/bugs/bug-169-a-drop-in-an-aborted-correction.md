# Bug 169: a `drop` in an aborted correction cancelled the kept round's changes

2027-01-06. Replaced by [nothing-between-boards](../nothing-between-boards.md).

**How it showed.** A tester of the issuers' fixes dropped a revocation and a mark in a correction, which the bodies then aborted. The first round was kept, with both on its board. Its next correction
owed neither, and both members voted.

**Cause.** `drop` asks no board, so it works in a round that never takes over. Every later round applied it all the same.

**Fix.** A drop holds in the round in which it was made. It holds in others only if that member was also revoked, added or marked there, which a correction refuses until the rounds before it have ended.
The drop of a mark never holds in another round.

**Test.** `a_drop_in_an_aborted_correction_cancels_no_change_of_the_round_that_is_kept` fails without the fix.

**Cost.** A further correction lists a dropped change again, and it must be dropped again.
