# Bug 606: a row of totals in a desk's list took a member's vote away

2027-01-09. Replaced by [a second fact for every list](../a-second-fact-for-every-list.md). The bug is fixed. What is called open below was so then.

**Found** by a tester of the returning officer's work. A list of three leavers ended with `3,Total`, and `issuer revoke --list` revoked member 3 too. So did `reissue` and `paper`.

**Cause.** The reader marked the row as doubtful, and only `add` asked. The doubts also rest on known labels, and were made for lists of thousands. `3,Összesen` passed if member 2 was in the list.

**Fix.** `issuer/desk_list.rs` is the one way to read such a list, and it refuses for every command. It adds two checks that know no words:

- The id follows from the other rows: it counts those above, those since the last subtotal or those below, or it is their sum.
- The row stands where a summary would, and none of its cells is what the members' list has for that id, though other rows' are.

A row whose cells all agree with the members' list is never refused, so member 3 can stand fourth.
At first a look-up also refused an id in words among numbers, and an older test showed that to be wrong: it should say that there is no such member.

**Tests.** Those in `desk_list.rs`, and the case in `tests/cases`.

**A tester of the fix** found three holes and a false refusal. A town that many members share vouched for `3,Leeds,Total`: only a cell that no other row has vouches now.
A breakdown by reason passed, and so did counts above their groups: a row with a label of its own is now refused if its number is the size of any group.
And in a newer export of all members, everyone with a new email address was refused: in the middle of a list, a row that differs must also be such a count.

**Cost.** A list with more than ids makes the command read the members' list as far as its members. In a list of bare ids, a true member 3 below three others is refused, and must be named alone.
A number that follows from nothing, such as a count that is out of date, cannot be told from a member unless the list has a column to compare.
That is `known_issue_606`: such a list is, byte for byte, a right one.

**A page's footer** in the middle, `1,Seite`, was taken for member 1. A row is now refused if its number is that of the next page, its neighbours are not the numbers beside it, and it is unlike the other rows or its member's.
At first it was enough that nothing vouched for the row, which refused member 1 in any list of arrivals.
