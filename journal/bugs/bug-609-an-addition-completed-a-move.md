# Bug 609: one issuer of two gave a moved member a second vote

2027-01-09. In force.

**Found** by a tester of the guards. One issuer moved a member. The other signed an addition for the same late slot, and never revoked its half of the old one. Eight members had ten counted ballots.

**Cause.** A slot opens when both issuers have given it a key, and closes when both have revoked it. Nothing tied the one to the other. The same held for a revocation and a later addition, which the board could not even see to be one person's.

| option | verdict |
|---|---|
| The second desk checks that the first has revoked | It does not help an honest first issuer, who signs before the other does. |
| The first desk adds nobody until both have revoked | Safe, but it breaks the order of work that the guide gives, and does nothing for a move. |
| Both must sign the very same action | It refuses honest work: the first issuer may move a member twice before the second moves them once. |
| **Both must name the same origin** | Chosen. |

**Fix.** An issuer's *origin* for a pseudonym is the last filled slot that it has said the person comes from. A move names it already. A new action, the *return*, names it for a member who is added again, and needs the issuer's own half of it revoked.
Voters give a late slot its second key only for the same pseudonym and the same origin. An honest issuer names the true one, so both have revoked it. The rule is `register/state/arrivals.rs`, and is not applied when a stored board is replayed.

**Tests.** `neither_issuer_can_pair_an_addition_with_the_others_move` tries admission, a lying leader and a stored board. The tester's case is in `tests/cases`.
The property test `nobody_gets_a_second_vote_and_no_candidate_returns` plays random moves, marks, aborts, corrections and handovers while either issuer cheats.

**Cost.** A new action and a new refusal ([the formats](../which-formats-changed.md)). A verifier of one record does not check the rule, since old records must still verify, so it rests on the board's quorum.
If the first issuer added a revoked member with 0.4.0 and the second has not yet, the second is refused. The first must then revoke and add them once more.
