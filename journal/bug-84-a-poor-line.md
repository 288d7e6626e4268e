# Bug 84: a node on a poor line never catches up after a restart

2027-01-06. In force. Open.

A tester of slow networks stopped a server for 25 s, on a line with 2% loss. It stayed at its old block for as long as it was watched.

**Cause.** An answer with history is up to 1 MiB, and must arrive within 4 s. A later one is thrown away, and the next peer is asked for the same.

No fix was tried, for lack of time. One would take a late answer from any peer that was asked, and let a request name a smaller size.

**Test.** `known_issue_84_a_node_on_a_poor_line_catches_up_after_a_restart`: in the simulation, at 100 kB/s, a node has not fetched 2 MB after three minutes.
