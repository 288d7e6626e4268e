# Bug 144: a clock that ran ahead destroyed a round's secret early

2027-01-06. In force. Fixed in part.

**How it showed.** A tester of the clocks saw a node retire its round on a jump that nobody had accepted. The checker of the promises did it with one clock that was 30 days ahead for 3 s. Forged time could so end the week in which a lost part of the record can be mended.

**The cause.** The seal and the end of an embargo waited for the older clock, but retiring went by the time of day alone.

**The fix.** A node takes off its jump, or its lead on most nodes' clocks if that is greater, before it asks whether the week is over.

A tester of that fix started a node 30 days ahead while it heard no majority. It took silence for agreement, and destroyed its secret after 62 s. And a clock that was a year slow, and was mended
with too few nodes up to vouch for it, would have kept the secret for a year. So now the week is over in only two ways. Either T + 1 peers' clocks and the node's older clock have reached its end,
or the running node has counted it off by a clock that cannot be stepped. In both, its time of day less its lead must agree.

**Tests.** `a_jump_of_the_clocks_destroys_no_secret_until_the_operators_accept_it` and `a_node_that_starts_with_a_clock_ahead_of_the_others_keeps_its_secret` fail with "retired too soon" if the node goes by its time of day alone.
`mended/bug_144_a_wrong_date_destroys_no_secret_of_a_lone_node.py` fails on a build from before the fix. The tests of `host/calendar.rs` have each rule.

**The cost.** Retiring waits for the peers' news, which comes every 10 s. In its first minute a node asks a peer every second until it answers.

**What stays open.** A node that hears fewer than T + 1 peers, or whose jump nobody accepts, counts the week again from each start. So it keeps the secret too long, and for ever if it restarts every few days.
It cannot tell a true date from the wrong one above, and a secret that is kept can still be destroyed by hand. Status does not show the wait.
`known_issue_144_a_node_that_starts_alone_after_the_week_retires_at_once` is expected to fail.

The peers' clocks come in their news, which is not signed. A tester of that fix started a node 30 days ahead, cut it off, and answered `/news` at the addresses of T + 1 peers with no key. After 62 s the node destroyed its secret and the backup.
With T forged answers, or the right date, it kept them. The news could be signed over a nonce of the asker's, or the clocks be taken from the heartbeats. Neither has been tried.
`known_issue_144_a_stranger_who_answers_for_the_peers_confirms_no_date` is expected to fail.

Time that most machines have from their start is still believed ([bug 56](bug-56-forged-time.md)).
