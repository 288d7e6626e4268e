# Bug 60: whoever casts all but one of a track's ballots reads that one

2027-01-06. In force. Open.

A reviewer of the result showed that an attacker who casts all but one of a track's ballots subtracts them from its count. In a small constituency that takes few. Likewise the totals of a lone paper ballot
give its answers, and its voter number is public.

**No full fix is possible.** A board with the attacker's ballots and one victim's looks like a board with as many honest ones, so a rule that opens one opens the other. Likewise the sum less the online count
gives the paper ballots, however the report is laid out.

**What was done.** `propose`, `approve` and `explain` say how many ballots it takes to read a voter of the smallest constituency, and that a few paper ballots are not secret. Whoever adds fewer than ten
is told so again. The report gives each crowd against an attacker with 40% of that track. `the_organiser_is_told_how_few_ballots_read_a_voter_of_the_smallest_constituency` and
`whoever_adds_a_few_paper_ballots_is_told_that_they_are_not_secret` test the warnings.

`known_issue_60_whoever_casts_all_but_one_of_a_tracks_ballots_cannot_read_that_one` reads a voter with 2 of a round's 33 ballots. The paper ballot has no test.
