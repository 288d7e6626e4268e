# Bug 722: two desks added one late member in two spellings

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**Found** while fixing [bug 608](bug-608-an-id-with-punctuation.md). One desk added `K-70`, and another `K70`. A reader of that fix added `12345-678` beside another desk's `1234-5678`.

**Cause.** Only the spellings of a number shared a pseudonym. For any other id a desk guessed how others might have spelt it, and it could not see an addition made at the same moment. Its guesses also left out every id with a moved hyphen, even if no member had the newcomer's layout.

**Fix.** The shared pseudonym is now made from the id's letters and digits, so the board itself refuses the second spelling. Bug 608 shunned this because late members of 0.4.0 are stored under the old one. A look-up now names three pseudonyms, and a member keeps whichever they were added under.
A desk of 0.4.0 may not see a new late member. Servers refused its look-ups, until [bug 847](bug-847-a-look-up-with-two-pseudonyms.md).

`s1-23` and `s12-3` share that pseudonym, and on a roll of branches they are two people. When the board refuses the second, the desk tests whether the holder is such a neighbour, in a layout that members have. Only then does it add the newcomer under their very spelling.

At first the board's refusal came before the desk's own checks, so it named no member even where the desk knew one. `no_desk_adds_another_spelling_or_an_unusual_id_unasked` caught that.

**Tests.** `a_misplaced_hyphen_makes_no_neighbour_of_another_desks_late_member`, and two cases in `tests/cases`.

**Cost.** Desks and nodes must be upgraded together. `desk/src/id_key.rs` can no longer change. The refusal cannot name the other spelling, which only the other desk knows.

**Ids whose letters or digits differ,** such as `315` and `M0315`, or `2024-315` and `2024-0315`, share no pseudonym. Nor does `K70` with a `K-70` that 0.4.0 added. Testers gave such pairs two votes from two desks.
A coarser pseudonym cannot help: one that joins those joins `101` and `11` too.

So `add` now fetches the register's changes once, and tests some hundreds of spellings of each id against them, with no request for each. It tests again after its additions, and revokes any whose namesake came first, before the code is shown.
A look-up for each guess, as before, allowed 16 guesses and left the race. `A01B02` is now `A1B2`, and a late `MO315` is held against `M0315`. `a01b2` and `a1b02` stay two, since random ids of one length meet so by chance.

The tests are `an_id_is_compared_with_those_that_only_the_board_has`, and a third case, in which desks race. The loser of a race spends a late slot and a revocation. A spelling with rare signs and other zeros too is not guessed.

**A tester of that** had both additions end UNCERTAIN, and both repeats gave a code. A repeat is now refused like a new addition. Its slot is not revoked, since it may be a confirmed other person's. The letter O is now guessed across desks too.

**That slot still gave a code** to `reissue` and `move`, and a paper. The board does not show who said `--other-person`.

| option | verdict |
|---|---|
| The repeat revokes the slot | An old list at another desk would take a true member's vote. It does nothing if nobody repeats. |
| A confirmed addition takes the exact pseudonym | Two desks that add one id at once, only one of them confirming, would get two slots. |
| The request's id shows the confirmation | The best, and a change of format. Additions of 0.4.0 would lack it. |
| **Only a desk that has the member on file may use the slot** | Chosen. A desk files a member only once their addition is finished. |

`issuer/later_namesakes.rs` holds that rule. It applies while one addition is all that the board has about the member, and never with two issuers, where the second desk is asked.
An addition whose second comparison gets no answer is now UNCERTAIN, where it gave its code with a warning. No test makes that comparison fail.

The test is `mended/bug_722_the_later_namesakes_slot_…`. It puts both on the board with a confirmed addition from a third desk, which no other desk can tell from a lost race.

It costs a reading of the members' list and of the register's changes, for the first reissue, move or paper of another desk's late member. A confirmed later namesake must go to their own desk, or be revoked and added again.
Mail follows the same rule: [bug 888](bug-888-a-mailing-to-a-later-namesake.md).

**A tester of that rule** added an id with a slip, revoked it, and added the right one. Other desks turned the true member away, and told the clerk to use the revoked id. A revoked namesake no longer counts (`mended/bug_722_a_revoked_slip_…`).
A damaged `amendments.json` also stopped every late member's paper. It now only vouches for nobody, which no test shows.
