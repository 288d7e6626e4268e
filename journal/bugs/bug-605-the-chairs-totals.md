# Bug 605: the chair's totals were ignored

2027-01-09. In force.

**Found** by a tester of the returning officer's work. A chair wrote `totals.toml` in the folder where the chair works. `chair result` said "Carried" of a motion that was lost by 4 to 5.

**Cause.** The command finishes in `votes/NUMBER`, and read the file only there. Its messages named `totals.toml` and `result` as if they were in the current folder.

**Fix.** `organiser/totals.rs` also looks in the chair's folder, and in the organiser's if that is the one above. A file that names this round is moved into the vote's folder.
One that names another round, or differs from one that is there already, is refused. Messages give whole paths.

Reading the file where it lay was the first design. But the next vote's totals would replace it, and `chair result 1` would then write vote 1's report again without them.

**Tests.** `a_chair_holds_two_votes_on_one_letter_and_a_majority_ends_the_series`, and the case in `tests/cases`.

**A tester of the fix** found that `parmix finish` inside `votes/1` still passed over the file, since "." has no parents by name. It now looks upwards.

**Cost.** The command moves a file that the chair wrote, and says so. It cannot see a file on the organiser's other machine.
