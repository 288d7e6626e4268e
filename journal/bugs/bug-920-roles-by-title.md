# Bug 920: a refusal's example reversed the motion

2027-01-10. In force. Fixed.

For "Accept the offer" and "Reject the offer", the refusal of [bug 602](bug-602-a-role-from-a-first-word.md) showed `roles = ["against", "for"]`. Pasted in, it was valid, and counted each acceptance against.

The other order as the example would reverse the other half of all motions. The cause is that a list by position fits every motion. So `roles` now takes titles, which fit only their own. The refusal names the options and the two keys, and has no line to paste.
The template's example is by title too. The list stays, since 0.5.0 documents it, but may no longer contradict a title such as "Accept".

**Still possible:** a list that was pasted from 0.5.0's refusal, beside titles that `parmix` does not know. The review says what each option counts as, and the changelog says to look.

Tests: `a_refusal_asks_for_each_option_by_its_title_and_has_nothing_to_paste`, `only_roles_by_title_can_overrule_what_a_title_states`. The older test of refusals looks for the new words.
