# Bug 615: two separate ties were declared as one

2027-01-09. In force.

**Found** by a tester of the results. Ann and Bo tied for the open seat, and Di and Ed for the reserved one. The report said "Tied for 2 seats: Ann; Bo; Di; Ed". A lot among those four can give an unlawful council.

**Cause.** A finding has one list `tied`, and both the report and the pages worded it as one tie.

**Fix.** `result/ties.rs` and `web/src/protocol/ties.ts` part the list again, from the counts and the rule. Each tie is declared with its own seats, and the report adds that reserved seats still hold.
The finding should list the ties itself, but it is in the record, so that waits for a change of format. The pages use no new words, so an organiser's own translation stays whole.

**Tests.** `options_are_in_one_tie_only_if_they_contest_one_seat`, its twin for the pages, and the case in `tests/cases`.

**Cost.** The rule is written twice. `result.json` still has the one list.
