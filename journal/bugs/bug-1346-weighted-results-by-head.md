# Bug 1346: weighted results were shown by head, or rounded into contradictions

2027-01-10. In force. Fixed.

**Found** by testers of the public page, of the console and of outside programs. No declared outcome was wrong, but what stood beside it misled.

- A poll in a weighted vote had only its ballots, so the loser led. `counts.csv` gave Ann 10 and Bo 4, with no weight, though Bo was elected.
- The pages had no weight, college or share, and the report lacked the weight of a group that had not voted. Nobody could count the outcome again.
- By shares, 66.653% was shown as "66.7%. It needed 66.7%", under "Rejected".
- A double majority did not say which part had failed, and the console drew "Lost" above a bar of 70.8% for.

**Cause.** Each screen drew the round's tally, which is by head. The weighted figures existed only inside the function that decides, and only for questions with a rule.

**Fix.** `Returns::by_weight` and `Returns::by_college` give those figures, and the decision itself uses them. The terminal, the report, the console and the CSV show what they give. `Reckoning` words each majority, says whether it was met, and uses the fewest decimals that tell the part from its threshold. The console's bars are the majorities. The pages add the blocs' tallies up in `ui/weights.ts`, and list each bloc with its weight, college, share, size and ballots.

**Options.** The weighted counts of a poll could go in `result.json`. That changes the record, for figures that follow from it. The CSV could have more rows, but a program that sums `count` would then count twice, so it has more columns, and only in a vote that needs them. A share is written "1 in 3" there, since a spreadsheet takes "1/3" for a date.

**Cost.** The pages have a second, small copy of the sum by weight. It decides nothing.

**Tests.** `bug_1346_a_weighted_votes_figures_are_given_by_weight`, `bug_1346_the_pages_give_all_that_a_weighted_outcome_rests_on`, `a_near_miss_is_not_rounded_onto_its_threshold`, and [the drawn votes](../drawn-votes.md), which count `counts.csv` again.

**Left.** The CSV has no rule and no outcome, and that of a vote without groups has no electorate. Those are in the report.
