# Bug 829: faults in turn move the cutoff

2027-01-09. Replaced by [waiting-for-members](../waiting-for-members.md), which mends it. What is called open below was so then.

A reviewer once saw the cutoff move when three servers restarted at the close. It did not repeat in six rounds on real nodes, with periods of 4 and 10 s, nor in 24 simulated ones (`three_servers_that_restart_around_the_close_…`). That run stays untraced.

"T faulty nodes do not move the cutoff" does fail if three restart and three others then die, in one period (`known_issue_829`). Only three servers were well, and they may be the liars. A seal on their words could lose ballots, so we changed no rule.
