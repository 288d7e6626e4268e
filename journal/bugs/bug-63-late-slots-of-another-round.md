# Bug 63: after a correction a moved member votes twice

2027-01-06. In force. Fixed.

**How it showed.** A member was moved, and the title was then corrected. `add` gave them a second code, and both counted. Other late members landed in another
constituency. A reviewer of the plan and the issuers' work found it.

**The cause.** The notes of late members outlived the round whose slots they named. `add` filled a noted slot without asking what else the person had.

**The fix.** Each note names its round ([bug 01](bug-01-declined-correction.md)). A look-up falls back on a person's earlier slot, and while an addition may still
take effect, every other command for that person says to finish it first. A late member's code depends on the round, so one that was lost in a replaced round does
not work again.

**Tests.** `a_late_slot_of_a_replaced_round_gives_no_second_vote_and_no_other_constituency` and
`an_addition_that_may_yet_take_effect_is_finished_before_any_other_change` failed before the fix. The script of the late members passes. That of the move passes once
it makes the move again, which `invite` now demands.

**The cost.** None that we saw.
