# Bug 695: with two issuers, a member who could vote got no code and no reminder

2027-01-09. In force.

**How it showed.** A tester of the clients had the first issuer alone move one member and revoke another. Both could still vote. Mail skipped them, spoke falsely of a member with "no row on file", and `--again` said "has no vote".

**Cause.** The code came from this issuer's last change to the slot. A revocation has no key, though the key before it works until both issuers have revoked.

**Fix.** `Desk::slot_for_letter` picks the slot that votes, and the code comes from the last key there. So a member who is half moved gets the old code, and the new one in the first run after the move is whole.

A member whom this issuer has only revoked still gets nothing from it: it has said that they are no member, and P87 promises that a revoked member gets no mail. But that is no longer silent.
The run warns, `not-mailed.csv` names them, and `--again` says what is true.

At first `--again` sent the old code too. A tester of the fix showed that a clerk resends straight after a move, and takes that for the new code: the member then held one old code and one new.
So a resend is refused until the move is whole, and a mailing names those who will need another.

**Cost.** None. `not-mailed.csv` has a third kind of row.

**Test.** The cases `bug_695_*` in `tests/cases`.
