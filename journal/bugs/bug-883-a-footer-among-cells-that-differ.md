# Bug 883: a page's footer revokes member 1, if the list's other cells all differ

2027-01-09. Replaced by [a second fact for every list](../a-second-fact-for-every-list.md). The bug is fixed. What is called open below was so then.

**Found** by a tester of the repairs. `revoke --list` takes the footer `1,Oldal` for member 1, among rows that each have another reason.
The unit test of [bug 606](bug-606-a-total-in-a-desks-list.md) had that very list. It was given an easier one when the rule was narrowed, and that was not recorded.

**Cause.** A page's number is refused only in a row that stands out. Here none does.

**Open.** The wider rule was in force before. It refused member 1 in any list of arrivals, where each row has its own time, and the two lists have the same form.
Refusing costs a clerk one more command, and accepting can cost a vote, so the wider rule may be the better one for `revoke` alone. That was not built before the release.

**Test.** The old list is back, as `known_issue_883`, which is expected to fail.
