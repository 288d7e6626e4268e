# Declaring the outcome

2027-01-05. In force.

**The problem.** The result gave counts, and left the chair to decide afterwards whether blanks count, and whether exactly two thirds is enough. Those are what people dispute.

**The rule is in the manifest, and the declaration in `result.json`.** So both verifiers check it on every record, with no new command, and a node that serves another is refuted. Keeping
it beside the result, as the winners of a ranked count are, would have left it to one program. Those winners stay outside, since the second verifier has no Meek count; the declaration says only whether the turnout was enough.

| choice | why |
|---|---|
| "More than" or "at least", and of what, must be written out | A default would be a rule that the organisation never chose. |
| Three bases: the votes for and against, all valid ballots, the roll | They are the three ways to treat someone who abstains. Spoiled ballots count towards turnout, and are in no base but the roll. |
| A fraction of two integers | In floating point, 7% of 100 is above 7 and 57% of 100 is below 57, and each turns a motion. Both are in `vectors/outcomes.json`. The denominator is at most a million, so JavaScript is exact too. |
| A motion needs at least one vote | Our first formula, votes × 3 ≥ base × 2, carries a motion on which everyone abstains. |
| The first option is For, and the second Against | Naming them by number is one more thing to get wrong. `parmix explain` says the rule with the options' own titles. |
| `seats` moved from the ranked kind into the rule | Any kind can elect, and the kind says how. |
| A tie is reported, and not broken | Rule books differ: a lot, a casting vote, a second ballot. Only inside a ranked count must a lot be drawn, to go on. |
| One share for each motion | A double majority, such as more than half of the votes and 40% of the roll, cannot be written. A least turnout covers the usual case. |

**A new kind of question does not compile.** The tally had `_ => 0` and `matches!`, so a fourth kind would have been counted as a choice of several. Each place now matches every kind, and in the
pages goes through `byKind`, which wants a case for each. We tried it: a fourth kind gives seven errors in `protocol`, two of them in the tally, then five in `cli`, and eight in six files of the pages.

**The pages do not apply the rule.** They put words to the node's declaration. A member's page shows it only if T + 1 servers agree on it. They used to compare the tally alone, so one liar
could have put its own outcome beside the true counts.

**The public page** gives each outcome, with the counts folded under it, and then a line for each region. Of more than 15 regions it lists five, with a search box. On a phone, with four questions, it is 3,400 px long for 13 regions and 3,250 px for 200.
With more than 64 batches, the overview that every reader polls gives only how many steps are done.

**The report** is one HTML file, from the template engine that makes the letters. Browsers already print well, and a PDF library would have needed fonts for every script in a manifest. It is made only from a `Verified`.
The library that counts ranked questions gives its stages only as text. We pass it tokens in place of the titles, so that no candidate's name can confuse the reading of that.
