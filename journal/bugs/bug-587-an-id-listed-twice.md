# Bug 587: an id that was listed twice let the organiser withdraw an open vote

2027-01-09. In force.

**How it showed.** A tester of a round's life worked out the id of the chair's next vote, and proposed that id first. After four ballots, one more correction withdrew the open vote, and every server destroyed its secret.

**Cause.** A call never checked that its round's id was new. A correction chose the waiting entry, and the change of standing hit the last entry with that id.

**Fix.** `RegisterState::apply_new_act` holds the rules for an act that is in no final block yet. Admission, leaders and voters all use it, and replay does not, so stored boards read as before.
It keeps out a call whose id is listed. For a stored board that lists one twice already, it keeps out any act that would withdraw an open or a sealed round.
The answer is "try again", and no signed refusal: with other prekeys the same call would be valid.

**What was weighed.** It would be kinder if the call took over the waiting entry, but that changes replay, and so waits for the next version of the board's rules. Allowing the call and guarding only the withdrawal would leave an entry that can never end, and would block a handover.

**Tests.** `a_call_never_lists_an_id_again_and_the_chair_can_call_anew`, and `a_stored_board_that_lists_an_id_twice_replays_and_keeps_its_open_vote`.

**Cost.** An organiser who sees a call on its way, through a dishonest server, can race it, and the chair must then call again. That is no new power: a proposal with the call's name did the same, and so does filling the register. No ballot is at stake.
