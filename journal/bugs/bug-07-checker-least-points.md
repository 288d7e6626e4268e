# Bug 07: a false ballot page passed the checker, and spoiled the votes that it disliked

2027-01-06. In force. Fixed.

A reviewer of the pages encrypted every "Reject" with the second point that carries its bytes. The checker showed "Reject" for three such ballots. They got
receipts, the tally spoiled all three, and the motion was carried by one vote to none.

**Cause.** The tally spoils a row whose points are not least. The checker decoded the points of an opening without asking that.

**Fix.** An opening is valid only if every one of its points is least (1.7 and 3.12 of the specification). That holds for a comment's points too, which the tally
does not ask: no honest page makes another point, and the checker then need not know the tracks. The library's `check_opening` had the same gap.

**Tests.** `web/test/browser/counter.test.ts` is the reviewer's case, and now the checker fails all three ballots. `an_opening_is_refused_if_any_of_its_points_is_not_least`
tests the library. Both failed before. `vectors/submissions.json` has a new list, `not_least`, which the pages and the Python verifier read.

**Cost.** The checker encodes each point once more. No bytes change.
