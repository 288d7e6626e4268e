# Bug 102: liars and a slow clock together get late ballots counted

2027-01-06. In force. Open, and fixed in part.

**How it showed.** With three liars and one honest clock 4 s slow, 27 of 50 ballots that were first sent 1.3 to 4 s after the cutoff were counted. One liar and three slow clocks did the same. A tester of the core found it.

**The cause.** A voter takes the lists of T + 1 servers over its own clock, so that a node which was away can vote. The slow server listed the ballots in good faith.

**The fix.** A node that most heartbeats show to be behind takes that error off the limit for its lists, also if its clock is mended in the drain.
`a_server_that_knows_its_clock_to_be_slow_lists_only_what_came_in_time` failed before. In a rerun of the first case, none of the 50 was counted.

**The cost.** The error stands for the whole drain. So a node whose clock is slow only after the cutoff stops listing some timely ballots, even once it is mended. It still votes for them. A tester read that in the code.

**What is open.** Whoever also holds the network can keep those heartbeats back, and the node then cannot tell its clock from a right one. It also forgets the error if it is both mended and restarted.
Asking for more lists would not do: three liars and three slow clocks make six, and of a quorum's eight only five are sure to reach a voter. `known_issue_102_three_liars_and_a_slow_clock_get_no_late_ballot_in` shows it.
