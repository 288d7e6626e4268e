# Bug 196: a motion was carried by 3 to 5

2027-01-08. In force. Fixed. The rule for unknown titles is replaced by that of [bug 280](bug-280-against-counted-for.md).

**How it showed.** With the options Yes, Abstain, No, three for, one abstention and five against gave "Carried".

**Cause.** The manifest gives a motion's roles by position. Only a comment in `round.toml` said so, and nothing showed what the second option would count as.

**Options.** Roles in the manifest would change both verifiers and the pages, and the organiser could still give them wrongly. Requiring `roles` always would break every existing file, though Yes and No leave no doubt.
A list of known titles alone would pass any language that it lacks.

**Fix.** `cli/plan/roles.rs` refuses an order that a known title contradicts. It also refuses three options unless a title confirms the second or the third, so an unknown language fails safe.
`roles` states them, and the options are then put in the manifest's order. `propose` and `approve` print each option's role. Two options with unknown titles are taken as written, and that line is their only check.

**Tests.** `each_option_of_a_motion_has_a_certain_role` in `cli/tests/organiser/lists.rs`, and those in `roles.rs`.
