# Bug 56: forged time seals the board early, and no node warns

2027-01-06. In force. Open.

A tester of the port stepped every clock 30 s ahead, as whoever holds the network can with plain NTP. The board sealed 30 s early, and 497 timely ballots were lost. The same can end an embargo.

To a node, a step of over 2 s into or past the last minute looks like a pause. That is cause for an extension, which is now on by default. But the extension is counted by the same false clocks, and a step past its top leaves none.
No node compares its time of day with its monotonic clock, and `preflight` does not ask whether the time is authenticated. Neither has been tried.
`tests/known-issues/bug_56_forged_time_does_not_close_a_round.py` shows it.
