# An addition carries a pseudonym

2027-01-08. Replaced by [a desk with no memory](a-desk-with-no-memory.md).

**The problem.** The first fix of [bug 285](bugs/bug-285-two-desks-add-one-member.md) had each desk search the board after its addition, and revoke it if the member had another slot. That failed if T+1 servers lagged, or if the desk
was killed in between, and it spent a revocation. Only the board sees all additions in one order, and it could not tell whose they were.

**The rule.** Under version 4 an addition has a pseudonym and a count, `earlier`, of that issuer's additions with it so far. The board takes it only if the count is right and the last of those halves is revoked (spec 3.15).
A desk that has missed another's addition counts too few, and is refused with `pseudonym-used`. The second search and the withdrawal are gone.

| option | why not |
|---|---|
| The pseudonym alone, refused while a live half has it | A revocation would make the refused bytes valid. Anyone who kept them could then fill a slot, against T+1 signed refusals |
| A pseudonym serves once, for ever | A late member could never be moved |
| Hash the count into the pseudonym | It hides that two slots were one person's, but the board could not check that the first is revoked |
| The pseudonym that orders the roll | Both issuers have its secret. This one is hashed again with the issuer's own seed and the round, and dies with `issuer.secret` |

An addition whose count is right, while the half before it is live, is *early* and not refused: a revocation could make it valid. No desk sends one.

**What stays.** The search *before* an addition. `reissue`, `revoke`, `paper` and `look-up` need it to find another desk's member, and `add` gets the count from it. A wrong answer now costs a refusal, and no vote.
The roll's own members have no pseudonym on the board. A desk adds one only after T+1 servers show them revoked, which lag can only delay.

**What it costs.** 20 bytes an addition, and a map of the late slots in memory. The record shows that two late slots were one person's. The folder whose addition was refused does not offer that slot to anyone else.
A dishonest issuer can still make up pseudonyms: the rule guards against slips, and the second issuer against fraud.

**Tests.** `desks.rs` and `lagging.rs` of the guides' tests, seven records of the corpus for both verifiers, and the simulator's issuer, which offers one pseudonym for two slots.
