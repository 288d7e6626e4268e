# Bug 1542: any paper total hid that the room's totals were missing

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1340](bug-1340-two-outcomes-of-one-vote.md). The chair's machine had only the paper's totals. It declared "Carried. This includes totals that were counted by hand", while the officer, with the room's too, declared "Lost".

**Cause.** The sentence asked whether any question had any totals.

**Fix.** It asks of each question whether it has the room's, and says so if all or some lack them. It costs nothing.

**Test.** `bug_1542_an_outcome_without_the_rooms_totals_says_so`.

**Left.** The sentence does not name the questions. Their tables show which they are.
