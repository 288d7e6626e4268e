# Bug 144: a clock that ran ahead destroyed a round's secret early

2027-01-06. Replaced by [events in place of clocks](../events-in-place-of-clocks.md). The bug is fixed. What is called open below was so then.

**How it showed.** A tester of the clocks saw a node retire its round on a jump that nobody had accepted. The checker of the promises did it with one clock that was 30 days ahead for 3 s. Forged time could so end the week in which a lost part of the record can be mended.

**The cause.** The seal and the end of an embargo waited for the older clock, but retiring went by the time of day alone.

**The fix.** A node takes off its jump, or its lead on most nodes' clocks if that is greater, before it asks whether the week is over.

A tester of that fix started a node 30 days ahead while it heard no majority. It took silence for agreement, and destroyed its secret after 62 s. And a clock that was a year slow, and was mended
with too few nodes up to vouch for it, would have kept the secret for a year. So now the week is over in only two ways. Either T + 1 other servers' clocks and the node's older clock have reached its end,
or the running node has counted it off by a clock that cannot be stepped. In both, its time of day less its lead must agree.

**Tests.** `a_jump_of_the_clocks_destroys_no_secret_until_the_operators_accept_it` and `a_node_that_starts_with_a_clock_ahead_of_the_others_keeps_its_secret` fail with "retired too soon" if the node goes by its time of day alone.
`mended/bug_144_a_wrong_date_destroys_no_secret_of_a_lone_node.py` fails on a build from before the fix. The tests of `host/calendar.rs` have each rule.

**The cost.** Retiring waits for the peers' news, which comes every 10 s. In its first minute a node asks a peer every second until it answers.

**What stays open.** A node that hears fewer than T + 1 other servers, or whose jump nobody accepts, counts the week again from each start. So it keeps the secret too long, and for ever if it restarts every few days.
It cannot tell a true date from the wrong one above, and a secret that is kept can still be destroyed by hand. Status does not show the wait.
`known_issue_144_a_node_that_starts_alone_after_the_week_retires_at_once` is expected to fail.

**Wrong dates that confirm each other** stay open too. A node and T + 1 other servers that have the same wrong date from their start, or lie, destroy their secrets early if they hear no majority: five
of nine, of which three may be the liars. A reviewer argued this from the code, and `known_issue_144_nodes_that_are_cut_off_together_confirm_no_wrong_date` shows the confirmation. It is outside the fault model, in which a wrong
clock counts as one of the three faults. Asking for the rest of a quorum, as [bug 145](bug-145-vouching-for-forged-time.md) does, would raise five to eight. We weighed that and left it: three servers and a witness could then, by silence,
keep the secret on every node that restarts, and so could four bodies that switch off after the vote. That is within the model, and a secret that stays endangers ballots, where one that goes early endangers only repairs.

Time that most machines have from their start is still believed ([bug 56](bug-56-forged-time.md)).

## A stranger who answered for the peers

2027-01-07. In force. Fixed.

**How it showed.** A tester of the fix above started a node 30 days ahead, cut it off, and answered `/news` at the addresses of T + 1 peers with no key. After 62 s the node destroyed its secret and the backup.

**The cause.** The peers' clocks come in their news, which was not signed. The same clocks let a node date an ending anew, and erase proposals and one-time keys ([bug 110](bug-110-a-wrong-date.md)).
Forged news could also empty a node's copy of an absent peer's keys. And witnesses counted among the T + 1, though both may lie beside T servers.

**The fix.** The asker sends a fresh nonce. The peer signs its whole news with that nonce, the federation and both their numbers, under a tag of its own (spec 3.16). A node reads nothing else, so an old answer,
another peer's, or one that was given to another asker counts for nothing. A delayed answer only gives an earlier time. Only servers' clocks confirm a date, unless there is only one server.

The question still needs a peer's pass, and each pass has three turns at a time. Whoever overhears one can get answers to nonces of their own choice, but cannot guess the asker's next.

**Tests.** `folder/tests/news.rs` in the server has forged, altered, replayed and relayed news, the keys, and the witness. `mended/bug_144_a_stranger_confirms_no_date.py` has real nodes, and on a build from before the fix the secret is destroyed.

**The cost.** The news changed its form, so a node from before this fix and one from after it pass no proposals, keys or time to each other. An answer takes one more signature, beside the eight on its keys.
A node that restarts after the result now needs T + 1 other servers up, where witnesses would do before. With only 2T + 1 servers, T silent ones can so make it count the week itself.
