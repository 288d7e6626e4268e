# Bug 72: `add` confirms a wrong number, and added or moved members end with no vote

2027-01-06. In force. Fixed.

**How it showed.** The second issuer corrected a mistyped number, and was told the wrong one again. A member whom the first had added to the wrong constituency could
never be added again. A move revoked more members than there were places for. Reviewers of the plan and of the clients found these.

**The cause.** `add` returned the slot that a person had without comparing it with the request. A half with no key cannot be revoked. `revoke` did not know of the
move.

**The fix.** `add` refuses another number or constituency, and says how to get out. Before the first issuer revokes a slot that the second has not filled, it gives
it a key that nobody has, so that the slot can never vote and the person can be added elsewhere. With no reissue left for that, it refuses to revoke. `revoke --to`
revokes nobody unless all have a place. A plain `revoke` cannot know that a move is meant, so the guide gives the option.

**Tests.** `two_issuers_can_mend_a_wrong_number_and_a_wrong_constituency` and `a_move_revokes_nobody_unless_all_have_a_place` failed before the fix. Two scripts pass
as they were, and that of the move with `--to`.

**The cost.** Voiding such a slot spends a reissue, which the result counts. `--to` did not keep the places until [bug 182](bug-182-a-move-keeps-no-place.md).
