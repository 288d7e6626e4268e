# Bug 280: a vote against counted as a vote for

2027-01-08. In force. Fixed.

**How it showed.** A motion with the options "Against the motion" and "For the motion" was proposed with the first as the vote for. So were "Reject the offer", "1. No", and No before Yes in Hungarian,
Turkish, Greek, Russian, Japanese, Chinese, Arabic and Welsh. Only the line "Roles" among some 45 showed it. Meanwhile "For the motion", "Against the motion", "Abstain from voting" was refused.

**Cause.** The fix of [bug 196](bug-196-an-abstention-counted-against.md) failed safe only with three options. With two, a title that it did not know passed, and it knew only whole titles.

**Fix.** The first two titles must state their roles, by their opening or their first word. Otherwise the organiser gives `roles`. More words alone would have left the next language open.
The price is one line in files such as "Remain" and "Leave", where nothing but the organiser can say which carries the motion.

**Test.** `an_order_that_the_titles_contradict_or_leave_in_doubt_is_refused` in `cli/plan/roles.rs`.
