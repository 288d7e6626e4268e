# Bug 53: the organiser can arrange who wins a tie

2027-01-06. In force. Open.

A reviewer of the result found that the lot of a ranked election hashes only the round's id and the first preferences. The organiser can try ids, and two candidates can tie in only a few likely ways.
With more candidates it gives only an edge.

No fix has been tried. The lot should take in the round's coin, which `result.json` must then carry, in both verifiers.

`known_issue_53_the_organiser_cannot_choose_a_round_id_that_wins_every_likely_tie` finds an id under which one of two candidates wins every tie among 20 to 50 voters.
