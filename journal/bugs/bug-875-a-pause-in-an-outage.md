# Bug 875: servers that were paused in an outage forgot it

2027-01-09. Replaced by [waiting-for-members](../waiting-for-members.md), which mends it.

**Found** by a tester of the repairs. Members were cut off for five minutes, and the nodes were paused for 20 s from the 112th second. They extended six times, and then sealed. 88 of 300 timely ballots were lost.

**Cause.** [The roll call](bug-682-an-outage-between-members-and-servers.md) remembers an outage when it finds the connections silent for 120 s. The kernel closes them at 128 s, and a closed one counted as a member who had left.

**Fix.** A closed socket still tells when it was last heard. If that is 120 s ago or more, it counts as silent.

**Tests.** `an_outage_outlasts_a_pause_in_which_the_kernel_closes_its_connections`, and the tester's case as `tests/cases/timed/bug_875_…`, which now counts all 300.

**Cost.** Members who came back and reset their connections during such a pause count as missed, until a request of theirs comes.

**What is left.** A pause that begins before the outage is noticed, in its first 3 s, and lasts beyond the 128th. The sockets may then be gone before the roll call looks, as for a server that was down when the outage began. We only read that.
