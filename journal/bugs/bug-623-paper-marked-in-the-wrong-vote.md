# Bug 623: a copy of a desk marked paper in the wrong vote

2027-01-09. In force.

A tester of the operator's tools copied a desk, corrected its vote, and had a later vote approved. The copy said HAND OUT and marked the member in the later vote. That member then also voted online in the corrected one.

**The cause.** A desk whose own round was withdrawn took the last approved round of the register for its correction.

**The fix.** [One rule](../one-rule-for-which-vote-is-meant.md) picks the round from the board alone: the open one, or else the one that opens next. If the clerk could mean another vote that allows paper, the command marks nobody and lists them.
The line that says HAND OUT now has the vote's title too.

A first draft took the next approved vote as soon as none was open. A clerk who was a minute late for the cutoff would then have been told to hand out a paper, to a member who had voted online. So the vote that has just closed counts as one that could be meant.

A tester of the fix found that "earlier" went only by the order of proposals. While an urgent vote was aborted and its correction waited, a mark went to a distant vote unasked. A proposal that would open sooner now counts too, and so does such an abort.

**The tests.** `a_copy_of_the_desk_follows_a_correction_and_never_guesses_between_two_votes`, and the column `paper` of `vectors/agendas.json`.

**The cost.** Between two votes that both allow paper, and when votes are held out of order, `issuer paper` needs `--round` or `--manifest`. Without one it exits with 1.
