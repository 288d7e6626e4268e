# Bug 590: a node that missed the whole first vote dropped the register

2027-01-09. In force.

A tester of the results found it.

**How it showed.** A server's disk was full from its approval to the end of the vote. With room again it showed the register as proposed, served no result, and said that it was ready.

**Cause.** A register on which nothing has begun stops once its operator has retired all its rounds. The peers' word that the key is retired left the same mark.

**Fix.** `Life::claim` tells the two apart. A round that its board has ended keeps its register running, unless the vote has moved to another register. It also starts a register that has stopped. That mends nodes which 0.4.0 left so, and a failure between a round's two marks. The log now says when a register stops.

Marking the register as begun on the peers' word was tried on paper, and is wrong: after a correction of the list the others stop that board, and this node would never be ready again.

**Tests.** `a_register_runs_on_although_its_first_vote_ended_without_this_node`, `a_register_that_never_began_stops_once_its_vote_has_moved_or_its_series_is_removed`, and `tests/cases/restores/bug_590_*`.

**Cost.** None known.
