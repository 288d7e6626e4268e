# Bug 53: the organiser could arrange who wins a tie

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the result found a round id, at try 44,628, under which one of two candidates wins every tie among 20 to 50 voters.

**Cause.** The lot of a ranked election hashed only the round's id and the first preferences. The organiser can try ids, and two candidates can tie in only a few likely ways.

**Fix.** The lot takes in the round's coin, which T servers cannot know before the seal. It takes in no attempt's tag, so no remix changes a winner.
Every published result has the field `coin`, the answers' too, and both verifiers hold it against the board. `lot_of` draws the lot for the nodes, the audit page and the command line alike.

**Tests.** `the_organiser_cannot_choose_a_round_id_that_wins_every_likely_tie` fails if the hash leaves the coin out. The corpus has a result with another coin, and
`no_remix_and_no_kind_of_record_changes_the_coin` has the remix and the answers' record.

**Cost.** A change of format: `result.json` has one more field, and a record that was written before this has to have it added. The lots of `vectors/stv.json` changed.
