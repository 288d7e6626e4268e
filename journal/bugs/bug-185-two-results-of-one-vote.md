# Bug 185: `finish` said to announce both a round and its correction

2027-01-07. Replaced by [nothing-between-boards](../nothing-between-boards.md).

**How it showed.** A tester of the tools corrected a round that had opened, and the bodies aborted neither. Both ran to the end. `finish` said "announce the result" in both folders, of a motion that was
carried in one and lost in the other. One member had a receipt in each. `invite` had given no warning.

**Cause.** Only the commands that change a roll asked the nodes about [the other round](bug-64-correction-undoes-changes.md).

**Fix.** `Client::opened_rivals` finds the rounds that T+1 servers list as replacing this one, or as replaced by it. It fetches each one's manifest by its id, and keeps the round if the highest stage that T+1 servers reach
is past the opening and is no abort. `finish` then writes its files, names that round, and exits with 3. `invite` warns while the other round takes ballots.

The issuer's own questions would not do. `rivals` leaves out a round that has closed, and includes one that [never started](bug-171-a-round-that-never-started.md). The federation's folder cannot tell whether anyone approved a correction.

**Its limits.** Silence stops nothing, since a result must outlast its nodes. So `finish` misses a round that fewer than T+1 servers show in time, or that the bodies have removed. It also passes while a correction has yet to open. That
one's `finish` then names the first. Liars can stop it only together with an honest server that has missed an abort, and only while fewer than T+1 others show that abort.

**Tests.** `finish_announces_neither_of_two_results_of_one_vote` shows the bug, and that T servers and a witness stop nothing. `a_round_that_never_started_and_an_unapproved_correction_stop_no_finish` guards the other side.
Two older tests let an empty round abort by itself beside its correction. They now wait for that abort before they run `finish`.

**A regression.** A tester of the fix found that the new exit came before the warning of uncounted paper, and called the files complete. So did the exits for lost changes and for a comparison that failed.
The warning now comes before all three, and the files are only called written. `finish_warns_of_uncounted_paper_whatever_else_stops_it` failed before that.
The message also says that a round which was replaced on purpose stops counting once the bodies remove it.

**Cost.** `invite` and `finish` ask each server for its rounds, and wait up to 5 s for a silent one. In a corrected vote they also ask for the other round's manifest and statuses. Once both rounds are past aborting, `finish` exits
with 3 in each for as long as the nodes serve the other.
