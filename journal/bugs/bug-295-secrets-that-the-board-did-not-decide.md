# Two ways in which a secret went without its board's word

2027-01-08. In force.

Both were found by reading [the change to events](../events-in-place-of-clocks.md) against its own promises, before any release had them.

**After a fork.** A node that knows of a fork keeps its secret, since no board's word is then the only one. The task that follows the node's own board checked that. The task that follows the peers' news did not.
T liars and one honest server on the other branch are T + 1, so they destroyed the secret anyway, within seconds. Both tasks now ask the round's folder, which holds the evidence.
A node that has not heard of the fork still follows the news. A fork takes more liars than the board tolerates.

**By a wrong date.** Unused one-time keys expired by the node's own date, because "a key that no round has taken opens nothing". But the organiser takes an absent node's key from its peers, so the node cannot know that a key is unused.
One that came back with its date a year ahead destroyed the key at its first tidying, before it had heard of the proposal, and had no secret for that round.

| option | verdict |
|---|---|
| expire keys only after a day of uptime | A node that restarts daily keeps them for ever, and it is one more timer |
| expire them once enough peers have been heard | The peers' vote on the date again |
| expire them only while the time is authenticated | Chosen. That is what the design trusts already, and its loss has an alarm |

The time counts as doubtful from the start until the daemon's first answer. A trial on loopback, and an operator who vouches for the source, are believed.

**Tests.** `a_node_that_knows_of_a_fork_keeps_its_secret_whatever_its_peers_say` and `a_date_that_is_not_authenticated_expires_no_key_that_a_proposal_may_have_taken`, each with a mutation.
