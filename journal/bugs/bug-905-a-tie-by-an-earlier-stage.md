# Bug 905: a Scottish tie for a seat was told falsely

2027-01-10. In force. Fixed.

**The problem.** Bo and Cy ended on 3 each, and Bo lost for having had fewer at count 2. Every output said that Bo had "the fewest". The only tie that they mentioned was a lot between two others, so the seat seemed to have gone by lot. The winners were right.

**The cause.** The count compared whole histories, and kept only who was left for the lot. That the present votes were level was lost before any words were chosen.

**The fix.** A stage records those whom the loser was `behind` at an earlier stage. All words derive from that. An earlier stage decides in three places, and each now says so:

- an exclusion, also where it only narrows a tie that the lot then ends;
- the last open seat, when two reach the quota and the others are reserved. The loser was told only that the seats were reserved;
- the order of equal surpluses, in the count sheet.

A tie that favoured a winner stands beside the winners, as a lot does. A lot elsewhere is then "another tie".

**Not chosen.** Naming the rivals in each step of the API: with 1,000 options that is up to half a million numbers. Naming the count's number in the report: its list is numbered by candidate and not by count, so the number would point to the wrong line. Excluding the loser of the open seat at once, as a lot does: it would change when ballots move.

**Tests.** Two elections in `rulebook.rs`, `nobody_is_called_last_who_is_level_with_one_who_stays` on 3,000 random ones, and one in `outcome.test.ts`. The vectors are unchanged.
