# Bug 1345: one click of the chair voided a vote, with no warning

2027-01-10. In force. Fixed.

**Found** by testers of the console and of the public page. 25 of 60 had voted, but only two of one weighted group, which needed three. "Close the vote" aborted it at once. The reason was "fewer inputs than its manifest requires", beside a turnout well above that. Bug 1431 is the same want of a warning.

**Cause.** `partition::tracks` answers only yes or no, and nothing outside it knew which of three rules had failed: the whole round's minimum, a bloc's, or the pool's.

**Fix.** `Shortfall::all` names each group that is short, with its numbers. A property test holds it against `partition::tracks`. Nodes give it in their status, and a reader believes a group that T + 1 servers name. One file words it for `parmix status`, the officer's Turnout, the chair's screen, `finish` and the report.
`Chair::close` refuses while there is a shortfall, unless the chair has confirmed. The terminal asks, and the console has a box to tick.

**Options.** The chair's machine could work the shortfall out from the bitmap of used slots. But that does not tell a ballot by proxy, or with a new code, from one that counts. Each constituency's turnout in the status would do, at 30 KB for a thousand of them, in an answer that every page polls. The shortfalls are usually none.

**Cost.** A close asks for one more status, and a refusal takes a second, in case the last ballot has yet to be counted. A script that closes a vote with too few needs `--yes`. A node of 0.6.0 names no shortfall.

**Tests.** `bug_1345_a_chair_is_told_before_a_close_that_voids_the_vote` and `a_round_has_a_shortfall_exactly_if_it_would_abort`.

**Left.** A group with no ballot is not short, and its first ballot makes it so, even during the notice. That one ballot aborts everybody's vote is the rule itself ([weights by bloc](../weights-by-bloc.md)): the bloc can be neither opened nor left out. A vote that runs out by its own time asks nobody.
