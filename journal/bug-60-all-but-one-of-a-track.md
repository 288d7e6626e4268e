# Bug 60: whoever casts all but one of a track's ballots reads that one

2027-01-06. In force. Open.

A reviewer of the result showed that an attacker who casts all but one of a track's ballots subtracts them from its count. In a small constituency that takes few. Likewise the totals of a lone paper ballot
give its answers, and its voter number is public.

**No full fix is possible.** A board with the attacker's ballots and one victim's looks like a board with as many honest ones, so a rule that opens one opens the other. The warnings that the reviewer proposed,
in `propose`, `issuer paper` and the report, have not been added.

`known_issue_60_whoever_casts_all_but_one_of_a_tracks_ballots_cannot_read_that_one` reads a voter with 2 of a round's 33 ballots. The paper ballot has no test.
