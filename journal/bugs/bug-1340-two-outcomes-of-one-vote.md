# Bug 1340: the chair and the officer declared opposite outcomes

2027-01-10. In force. Fixed.

**Found** by a tester of the organiser's commands, and by one of the console. A vote stayed open into a meeting. It had 4 for and 2 against online, and 5 against in the room. The officer's screen said "Verified, Lost", and the projector "Verified, Carried".

**Cause.** Such a vote is declared twice: by `finish` in the organiser's folder, and by `chair result` in `chair/votes/1`. Each read only its own `totals.toml`. [Bug 605](bug-605-the-chairs-totals.md) had taught the search to look upwards, but only for a series.

**Fix.** `organiser/totals.rs` finds every file of totals for the round, from either side: the organiser's, the chair's, and the one in the chair's folder of that vote. Two that differ stop both commands. The console's fingerprint covers them all, so an upload makes the projector verify again.
`declare::caveat` gives the one sentence that stands beside the outcomes in the terminal, the report and the console. It says that they include totals which no proof covers, or, in any vote with a chair, that they are of the online ballots alone. `counts.csv` has the totals too, in columns of their own.

**Options.** The tester proposed to move the file into `votes/1`, as a series does. That takes it from the organiser, whose `finish` would then declare the other outcome. A copy would outlive "Remove the totals". So only the file in the chair's own folder is moved, and the organiser's is read where it lies.

**Cost.** A chaired vote without totals prints one more line.

**Tests.** `bug_1340_a_chair_who_closes_one_vote_gets_its_totals` and `bug_1340_the_officer_and_the_chair_declare_one_outcome`.

**Left.** A chair on another machine cannot see the organiser's file. That chair's outcome says that it lacks the room's totals.
