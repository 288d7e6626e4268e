# Bug 1545: one lying server could forge the votes by weight on a member's page

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1346](bug-1346-weighted-results-by-head.md), which caused it. No release had it. Coast won a weighted poll, 9 to 5. One server swapped each group's counts in its summary, and the page showed Town ahead, under the word of T + 1 servers.

**Cause.** Servers must agree on what `shown` takes from a summary, and the page drew only that. The fix of 1346 drew the groups' counts and sizes from the summary itself, past that function.

**Fix.** `shown` has each bloc's returns, and the page draws those. It costs nothing: honest servers give the same.

**Test.** `bug_1545_one_liar_forges_no_votes_by_weight_on_a_members_page`. A page keeps the last of the answers that agree, so the liar answers last. Two forms of the case held without the fix, since they loaded one member's page again and again: the order of the servers is fixed for each member. So all twenty members open it.
