# Bug 624: the desk and the reminders took the wrong vote

2027-01-09. In force.

The desk said that a member who held a receipt had not voted, in three ways.

- A tester of the console held an urgent vote before the folder's own. The desk and the reminders stayed with the folder's, which was only approved.
- A tester of the operator's tools stopped the nodes for two seconds. The desk asked once which round was the latest, fell back on its folder's, and then waited patiently for an answer about that old vote.
- A reader of the code saw that a look-up for a meeting, in a vote under embargo, went to any other vote that was open. The console named neither.

**The cause.** The folder's manifest was both the first guess and the fallback, and answers did not carry their round.

**The fix.** [One rule](../one-rule-for-which-vote-is-meant.md) picks the round. The desk asks for as long as `--patience` allows, and then calls every member UNCERTAIN, with exit code 4. It never uses its own manifest for that.
Each line of JSON has `round` and `title`, and the console shows both. With an embargoed vote and another, the command asks which is meant, and the console answers for each.
Both say so if that vote was called off. A tester of the fix found that at first only the command did.

A correction that too few bodies have approved is no longer taken for the round in force, and a code that is reissued between two votes is sent for the coming one. Those were two parts of bug 655.

**The tests.** `a_copy_of_the_desk_follows_a_correction_and_never_guesses_between_two_votes` has the embargo and the outage. `vectors/agendas.json` and `tests/cases/help-desk/bug_624_*` have the rest.

**The cost.** While the nodes are away a look-up may wait twice its patience: once for the round, and once for the member.
