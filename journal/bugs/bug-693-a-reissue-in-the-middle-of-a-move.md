# Bug 693: in the middle of a move, a reissue left the lost code working

2027-01-09. In force.

**How it showed.** A tester of the clients had the first of two issuers move a member, and reissue them before the second had moved them too. The command said "the old one no longer works". The lost letter then got a receipt.

**Cause.** A reissue changed the last slot in which this issuer has a key. That was the new slot, which had no vote yet.

**Fix.** The desk refuses, with `Refusal::HalfRevoked`, and says that the old codes still work and who can void them. It cannot reissue the old slot instead: its half there is revoked, and the board takes no further change to that.
A mark for paper in that state gets the same words. It used to say that the credential "has been revoked".

**Cost.** Until the other issuer has made the move, this one cannot replace the new slot's code either. That code casts nothing meanwhile.

**Tests.** The case `bug_693_*` in `tests/cases`. The register's simulation now also requires that a reissued code is of the slot that votes.
