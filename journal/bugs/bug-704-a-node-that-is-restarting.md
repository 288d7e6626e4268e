# Bug 704: `submit --url` gave up at once on a node that was restarting

2027-01-09. In force.

**How it showed.** A tester of the clients stopped the node for five seconds. The command exited with 4, an hour before the close.

**Cause.** It asked for the manifest once, outside the loops that try again.

**Fix.** It tries for `--patience`, or else for half an hour, since only the manifest could give a truer limit. It prints the cause at once, which shows a mistyped address. A node that answers and lacks the round gets 5 s.

Our first try counted those 5 s from the command's start, and the tester's case still failed: a node that has just started answers 404 for a moment. They now count from when a node was last away.

**Tests.** `a_node_that_is_away_is_waited_for_and_one_that_lacks_the_round_only_briefly`, and `tests/cases/members/bug_704_…`.

**Cost.** A script with a wrong address needs `--patience` to fail quickly.
