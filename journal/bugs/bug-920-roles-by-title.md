# Bug 920: roles by position reversed a motion

2027-01-10. In force. Fixed.

**Found** first by a reader of a refusal. For "Accept the offer" and "Reject the offer", the refusal of [bug 602](bug-602-a-role-from-a-first-word.md) showed `roles = ["against", "for"]`. Pasted in, it was valid, and counted each acceptance against.
A tester of known gaps then showed that the first fix had left the list itself: beside "Merge" and "Stay apart", all chose to merge, and the motion was lost.

**Cause.** A list by position fits every motion, so it can be copied from one whose order is another.

**Fix.** `roles` takes titles, which fit only their own motion. The refusal names the options and the two keys, and has no line to paste. A new proposal or call takes a list only if each whole title states the role that the list gives it, so that the list adds nothing but the order. The console writes titles, which took [a further guard](bug-1540-the-console-overruled-a-title.md).

**What failed.** The first fix kept any list that no known title contradicted, since 0.5.0 documents lists, and relied on the review to be read. Deleting lists altogether would stop a folder that has proposed with one from being read. So the check is among those that only a new proposal must pass.

**Cost.** A `round.toml` or a chair's file with such a list must be changed before its next proposal or call. In the console, the officer ticks "I have checked" again.

**Tests.** `bug_920_roles_by_position_reverse_no_motion`, `a_list_by_position_is_sure_only_if_each_title_states_its_role` and `a_refusal_asks_for_each_option_by_its_title_and_has_nothing_to_paste`.
