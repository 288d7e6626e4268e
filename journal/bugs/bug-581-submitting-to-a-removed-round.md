# Bug 581: `submit` keeps trying a round that the nodes have removed

2027-01-09. In force.

**How it showed.** Every node answered 404. `parmix submit` said "No answer yet", and tried until a minute after the latest cutoff, as the library did. With `--url` and `--round` it said "try again later".

**The cause.** A 404 is unsigned, and a node that is starting, or a proxy that is being set up, gives the same. Stopping at those would lose ballots.

**A wrong guess.** We thought that a removed round needed a signed answer. But a register's status lists it with its standing, and T + 1 servers that say "final" include an honest one.

**The fix.** `Client::too_late` asks for that once a ballot has waited 10 s, and ends 10 s after the answer. `cast`, `opening` and `submit` all stop by it. A gateway's thousands of ballots share one question.
If the register is removed too, only the nodes' marks of the removal are left. A node now answers 410 for such a manifest, and M − T of those end the wait. T + 1 would let liars and one body that has left stop every client.
The outcome is still "unknown", which is true.

**The tests.** `tests/cases/members/bug_581_…`, and `a_client_stops_once_enough_servers_have_removed_the_round_and_not_for_a_404`. That replaces `known_issue_581`, which asked the client to stop at plain 404s.

**The cost.** While a ballot waits, a client asks each server for a status or a manifest every 10 to 30 s.
