# Which formats changed after 0.4.0, and why the others did not

2027-01-09. In force.

A stored board must replay as it did, and an old record must verify. So a fix could add a form that was invalid before, or a rule that only voters apply. None gives old bytes a new meaning, and the protocol stays at version 4.

| format | change | for | who must know it |
|---|---|---|---|
| A change to the roll | Action 6, the return: an addition that names the person's last slot | [609](bugs/bug-609-an-addition-completed-a-move.md), [550](bugs/bug-550-a-mark-lost-by-a-revocation.md) | nodes, desks, both verifiers, the audit page |
| An inherited mark | It may come after the opening, directly after its slot's addition | [788](bugs/bug-788-a-paper-voter-could-not-return.md) | nodes, both verifiers, the audit page |
| An addition's request id | Three bytes depend on the row's name, if it has one | [739](bugs/bug-739-a-code-to-an-old-address.md) | desks |
| A refusal | Reasons 25 and 26 | 609, 611 | nodes and commands |
| A handover and its digest | Votes with marks or shortlists follow the changes. With none, the bytes are as before | [611](bugs/bug-611-a-rerun-forgot-marks-and-withdrawals.md) | nodes |
| `Propose` | Subject 2, a rerun of a round on an earlier register | 611 | nodes, the organiser |
| A late member's pseudonym, and the look-up | Made from the id's letters and digits. The old one is still asked for | [722](bugs/bug-722-two-desks-two-spellings.md) | nodes and desks |

**The upgrade.** All nodes, desks and the organiser move together, between votes. A verifier or an audit page of 0.4.0 refuses a record that has a return, so the pages must be published again.
A change of bodies that is half agreed must be proposed again if its register has a mark or a withdrawal.

| what stays | why |
|---|---|
| The manifest, the register, the series | A rerun on a successor uses `follows`, which never had to name a round of the same register in a record. |
| Ballots, receipts, codes, proofs, the result | No bug of the roll lay in them. Letters stay valid. |
| A round's state machine | It reads a return as an addition. The issuers' agreement needs the register's history, so the register's voters check it. |
| The bytes of a mark | They go by slot, and a successor has the same slots. |
| Which proposals are void | It decides a stored board's state. The wider rule for shortlists refuses approvals instead. |

**Version 5** would let a verifier check the issuers' agreement in new records. But a register's version is fixed for its term of up to a year, so every register in use would have kept these bugs, or needed new letters.
