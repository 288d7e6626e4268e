# Bug 14: a ranked election seated another candidate than the specified rule

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the result found ten ballots that tie two candidates exactly for the last of four seats. The count elected one of them whatever the lot, and reported no tie.

**The cause.** The specification names the Proportional Representation Foundation's reference rule, which rounds a ballot's parts up. The library `stv-rs` truncates them.

**The fix.** `crates/stv/src/meek.rs` is that rule, step by step, in whole billionths. The library cannot be told to round otherwise, and it also caused [bug 68](bug-68-many-candidates.md).
The rule is silent on two things that rounding can bring about, and the specification now settles them. A keep factor is never over 1. If more candidates reach the quota than seats are left,
one is excluded first: that came up twice in 1.5 million random elections.

**Tests.** `an_exact_tie_for_the_last_seat_goes_to_the_lot` is the first case. It failed before the fix, and passes. That election is also in `vectors/stv.json`, with four lots, for `meeks-prf-js` to count again.
The 150 older vectors did not change. Of 60,000 random elections, most of them between slates, that program elected the same candidates in 59,986. In the other 14 it threw an error while choosing whom to exclude.

**The cost.** We now keep a count of our own. `--count-sheet` has a new layout. The count uses one core: on a crowded machine, 2.4 million random ballots among 15 candidates took 4 s.
