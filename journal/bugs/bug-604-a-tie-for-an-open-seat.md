# Bug 604: a Scottish tie that an earlier stage should break went to the lot

2027-01-09. In force.

**Found** by a tester of the results. Ann led Bo by 5 to 4, and then both reached the quota of 6, for one open seat. The lot gave it to Bo in half of 30 elections.

**Cause.** `Field::elect` compared only the present votes, and so did the second verifier. Spec 4.2 described that, and `docs/elections.md` promised the earlier stage.

**Fix.** One function, `Field::history`, orders candidates for all three Scottish ties: a surplus, an exclusion and a seat. The lot parts only equal histories. Meek's method goes straight to the lot, as before.

**The Order.** The ties were checked against rules 45 to 52 of the Scottish Local Government Elections Order 2007, as the counting program Droop quotes them. Rules 49 and 51 go back to the most recent stage
at which the candidates were unequal, and then to the lot. The Order has no reserved seats, so it never has two at the quota for one seat: we apply its rule for equal surpluses.
Where an earlier stage parts only some of three, it says no more. We go on backwards among those who are still tied.

**Tests.** `a_scottish_tie_for_an_open_seat_goes_back_to_earlier_stages`, and the model and vectors of [bug 603](bug-603-ballots-of-a-lots-loser.md).

**Cost.** As for bug 603.
