# Bug 845: with every seat reserved, a Scottish count could elect the wrong person

2027-01-09. In force.

**Found** by [a model of the guide](../a-model-of-the-counts.md), with two ballots. One seat is reserved for A or B, and one for C. The ballots are C, A and D, C. The guide passes D's on first, so C's surplus elects A. Both counters drew the lot between A and B.

**Cause.** They elected whoever had the quota, and only then excluded those who had no seat. Their ballots then passed the elected by. The specification allowed that, and an earlier model had the same order. Meek's count was right.

**Fix.** The specification and both counters give such candidates a first stage of their own. It arises only if reserved seats are all the seats, and somebody stands in no category.

**Tests.** `the_ballots_of_one_who_never_had_a_seat_move_before_anyone_is_elected`, and the model's three.

**Cost.** One of the 300 elections in `vectors/rulebook.json` changed. An old record of such an election can get other winners when it is counted again.
