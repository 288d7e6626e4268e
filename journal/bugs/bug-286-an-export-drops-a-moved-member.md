# Bug 286: an export dropped a member who was being moved

2027-01-08. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** `revoke 1 --to Isles` was confirmed. `add 1` had no answer, since the board had stalled, and the bodies aborted. The export lacked member 1 and said nothing. With two issuers, an abort between their two
additions gave lists that differed. The other way round, `revoke 2` after the abort said "is revoked", and the export still had member 2, whose move had been begun.

**Cause.** The export took "is being moved" from the note that keeps a place. That note ends when a slot is set aside, which is before the board has agreed. And `revoke` changed it only for a slot that could still change.

**Fix.** The folder remembers a move until it is given up. The export lists such a member unless the board shows their new slot revoked, and names those whom it lists on the notes' word alone: another desk's `revoke` of
someone who is already revoked leaves no trace. `revoke` gives up a move after the close too.

**A board that is lost.** If every node has lost it, the round cannot be aborted, has no record, and answers no look-up. The cure is to hold the vote again, but the export waited a minute and failed for good, with
every confirmed change in `issuer.secret`. It now fails at once and names `--from-notes`, which goes by those. That is not the default, since it lacks what other desks did.

**Tests.** Three in `reruns.rs` of the guides' tests.
