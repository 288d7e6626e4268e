# Bug 68: one ballot for candidate 257 left every ranked election uncounted

2027-01-06. In force. Fixed.

**How it showed.** A tester of the clients proposed 300 candidates, and one member ranked number 257. The count panicked, no node served the winners of any election of the round, and `finish` said to announce.

**The cause.** The counting library kept a candidate's number, and a ranking's length, in a byte. A question may have 1,000 options.

**The fix.** [The new count](bug-14-reference-rule.md) takes any number of options, and cannot fail on a verified result. So no election can hold back another's winners.
A sentence about a tie among more than ten others gives their number, and the count sheet is written only when it is asked for.

**Tests.** `any_of_the_most_options_can_win_and_a_ballot_may_rank_them_all` has 1,000 candidates. It panicked before the fix, and passes. In the first case, run again, `finish` names the winners, all five nodes serve them, and the checker and the public page show them.

**The cost.** Each exclusion is a pass over all distinct rankings. On a crowded machine, 200,000 random ballots among 1,000 candidates took 36 s. Until a count is done, the ballot page and the checker show no outcome.
