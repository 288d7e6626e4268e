# Bug 1503: a vote that waited behind an aborted one closed hours late

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1453](bug-1453-hours-late-behind-a-chair.md). Release 0.6.0 has it too. A vote was extended by four hours and then aborted. The next opened 4 s late, and its close had moved by four hours.

**Cause.** Behind a round that no chair could close, servers took its cutoff for the time of the opening. An abort also ends a round sooner, and a consent cannot be taken back.

**Fix.** The close follows the clock behind every round, until that one's cutoff is two minutes off. That deletes the special case for a chair.

Each step is an extension in the record, and a tenth of a ten-minute window would make 10,080 of them in a week. So the steps double after every 64, which makes about 300. The close is then at most a 32nd of the wait too late.

**Cost.** The members of a waiting vote see a close that keeps moving. The waiting round no longer holds an extension for the whole wait, so after an outage of every node its close has passed, and the servers must move it before they seal. Our first version left that to a race: a leader could propose the seal before its first tick, and abort the vote unopened. So a server now seals no unopened round until it has caught up and judged its lateness.

**Tests.** The tester's case, `a_week_of_waiting_takes_…`, and `a_round_that_waits_behind_a_long_vote_outlasts_an_outage_of_every_node`. The case `bug_753_a_round_that_must_wait_…` asked for the jump to the far cutoff, which is this bug. It now asks for it once that cutoff is near.
