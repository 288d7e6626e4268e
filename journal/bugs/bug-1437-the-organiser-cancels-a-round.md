# Bug 1437: the organiser cancels an approved round

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** The organiser's key alone can cancel an approved round until it opens.

So can an old copy of its folder, after a warning. A stolen key can also fill a node's 64 places for proposals.

**Cause.** A withdrawal needs only the organiser's signature.

**Left to try.** Let it take effect with the bodies' approval of the replacement.

Expected to fail: `bug_1437_*`.
