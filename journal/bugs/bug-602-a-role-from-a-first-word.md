# Bug 602: a motion with 2 for and 7 against was carried

2027-01-09. In force.

**Found** by a tester of the returning officer's work. With the options Accept, No view and Decline and no `roles`, `finish` said "Carried. 2 of 3 were in favour".

**Cause.** `plan/roles.rs` guessed twice. It took a title's first word for the whole, so "No view" was a vote against. And it took any unknown third title for an abstention.

**Fix.** Without `roles`, each whole title must be a known word for its place, the third too, and in every language. Case, accents and a closing stop are ignored. Any other sign makes a title unknown.
No word was added to the lists: a missing word now costs a refusal, and never a wrong role. `chair call --option` has no way to give roles, so its refusal names `--file`.

**Tests.** `no_option_gets_a_role_that_its_whole_title_does_not_state` is a property test that adds anything to any known title, or replaces it. The case is in `tests/cases`.
The older unit test accepted "I accept the offer / I reject it" and an unknown Greek third title. It now expects the first to be refused, and has lost that third title.

**Cost.** A plan with titles such as "Reject the offer" needs one more line. Manifests that were proposed already do not change, and neither do their results: read the line "Roles" of any that is still to be voted on.
