# Bug 102: liars and a slow clock together get late ballots counted

2027-01-06. Replaced by [closing-period](../closing-period.md). It was fixed in the drain, which is gone. [tests-of-the-closing-period](../tests-of-the-closing-period.md) names the tests that guard against it now.

**How it showed.** With three liars and one honest clock 4 s slow, 27 of 50 ballots that were first sent 1.3 to 4 s after the cutoff were counted. One liar and three slow clocks did the same. A tester of the core found it.

**The cause.** A voter takes the lists of T + 1 servers over its own clock, so that a node which was away can vote. The slow server listed the ballots in good faith.

**The fix.** A node that most heartbeats show to be behind takes that error off the limit for its lists, also if its clock is mended in the drain.
`a_server_that_knows_its_clock_to_be_slow_lists_only_what_came_in_time` failed before. In a rerun of the first case, none of the 50 was counted.

**The cost.** The error stands for the whole drain. So a node whose clock is slow only after the cutoff stops listing some timely ballots, even once it is mended. It still votes for them. A tester read that in the code.

**The second fix.** Whoever also holds the network could keep those heartbeats back, and the node forgot the error if it was both mended and restarted. So the proof now lies with the lister.
The network can make a message late, but cannot make a slow clock look right. A list counts towards T + 1 only if it arrived in time, or if its signer's next pulse shows a right clock.
A node whose clock has jumped since the cutoff, or whose machine started after it, says in its pulses that they prove nothing. Other lists count only if there are seven, which is more than three liars and three slow clocks.
A quorum's eight lists are still enough, and are passed on if the seal waits for them.

`three_liars_and_a_slow_clock_get_no_late_ballot_in` failed before. `late_lists_count_only_if_a_clock_is_shown_to_be_right_or_they_are_too_many_to_be_wrong` and
`a_slow_clock_that_is_mended_after_the_cutoff_lends_no_credit_to_what_it_listed` are its siblings. At first a clock that was set back, and then put right, did not count as having jumped, and a tester got 20 late ballots in.
`a_clock_that_was_set_back_lends_no_credit_when_it_returns_at_once_or_by_degrees` pins that.

**Its cost.** There is a new message. And an accepted ballot can now be left out in one more case beyond three faults: only four to six nodes held it at the cutoff, and they die, or their machines restart, before the others return.
At first a restart of the process was enough, and a tester lost 58 ballots so. The anchor file now says since when the clock has been steady
(`a_lister_that_restarts_is_believed_if_its_clock_has_been_steady_since_before_the_cutoff`).
With `auto_extend`, such an outage moves the cutoff instead. A clock that is slow by less than δ still passes for right.
