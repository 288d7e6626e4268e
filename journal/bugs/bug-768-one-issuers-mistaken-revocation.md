# Bug 768: one issuer of two could not undo its revocation

2027-01-09. In force. Fixed in part.

**Found** by a tester of the clients. The first issuer revoked a member by mistake, and added them. The second was told that they were on the roll already, and the first could then neither resend nor reissue.

**Cause.** A revoked half is final, so the member needs a new slot. `add` refused whenever the issuer's own half was live.

**Fix.** If the other issuer has revoked its half, `add` is a move within the member's constituency. Both then name the same origin, as [the board demands](bug-609-an-addition-completed-a-move.md). It works for either issuer's mistake, and moves nobody to another constituency.

**Tests.** The case in `tests/cases`. The register's simulation forbade every addition of a member with a live half, and now allows just this one.

**Cost.** It takes one of the other issuer's revocations. If the mistake was the second's, the member cannot vote between the two additions.
That gap is open, and its case is expected to fail: the first issuer's move revokes the last live half.

**Designed on 2027-01-10, and not built.** If the issuer who made the mistake adds first, the other's move fills the new slot and voids the old one at once, and the board allows that today.
But the first issuer's desk would then have to refuse the order that 0.5.0's guide gives, and to follow the second's offer, with no tester left to try it. Keeping the order takes a new rule in both verifiers.

**Tried again the same day.** The reversed order needs more than the desks. A look-up lists only the slots that the *first* issuer has given a pseudonym, so neither desk can see an offer by the second, and each tells a repeat by the first issuer's request. So the nodes' answer would have to change too, and a new desk could not work with nodes of 0.6.0. We stopped there, since no vote is lost or doubled: the member waits for the second addition.
