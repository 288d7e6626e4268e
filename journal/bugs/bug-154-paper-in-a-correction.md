# Bug 154: in a correction a revoked member got paper, and another got it from both issuers

2027-01-06. Replaced by [nothing-between-boards](../nothing-between-boards.md).

**How it showed.** A tester of the tools ran `paper` in a correction before the old changes had been made again. It said HAND OUT for a revoked member, whose paper turned a motion. With two issuers,
it said so for a member who had had paper from the other.

**Cause.** Of [the changes that are owed](bug-64-correction-undoes-changes.md), `paper` looked only at marks, and only at its own issuer's.

**Fix.**

- It refuses a member whose revocation or move is owed.
- It reads the other issuer's marks from the old boards, and gives those members paper only in exchange. Both issuers have the old roll, so either can name them. A mark counts if the other's key has signed it, or T+1 nodes list it.
  It stays owed only by the issuer who made it.
- A second issuer that does not have the old roll hands out no paper, if members of that roll were revoked or marked.
- Before the letters, silence from the nodes no longer passes for an old board without marks. The member is UNCERTAIN.

**Its limits.** Where ids have moved to another column, `paper` only warns of its own issuer's changes. A first issuer that has lost its old folder cannot name anyone, and has waived that with `--without-changes`.
[Bug 170](bug-170-paper-twice-after-a-drop.md) closed two more ways to a second paper.

**Tests.** `no_paper_is_handed_out_while_a_revocation_or_a_move_is_owed`, `neither_issuer_hands_out_a_paper_that_the_other_gave_in_the_replaced_round` and
`a_second_issuer_who_is_new_to_the_vote_leaves_paper_to_the_first` fail without the fix.

**Cost.** In a correction with two issuers, each `paper` asks seven of eleven nodes for the old boards' changes. `issuer.secret` keeps the other issuer's key, and the pseudonyms of those whom it marked, with the old order's secret.
