# Bug 71: `--replaces` is ignored, and `invite` writes letters for the wrong round

2027-01-06. In force. Fixed.

**How it showed.** `propose --replaces` in a folder that had proposed said "unchanged", and the old round opened. `invite` wrote letters for a replaced round, and
for one issuer where `round.toml` named two. A reviewer of the plan and the issuers' work found it.

**The cause.** Neither command compared the folder's round with the option, with later proposals, or with the plan's issuers.

**The fix.** `propose` fails unless its round replaces the one named. `invite` of a replaced round writes nothing, unless the organiser says that the bodies have
turned the replacement down and that has no letters. Other issuers in the plan count as a change.

**Tests.** `replaces_is_never_ignored_and_a_replaced_round_gets_no_letters` and `a_second_issuer_who_was_named_after_the_proposal_stops_the_letters` failed before
the fix. The three scripts now pass.

**The cost.** Every `invite` that writes letters needs the federation's folder, and not only the first.
