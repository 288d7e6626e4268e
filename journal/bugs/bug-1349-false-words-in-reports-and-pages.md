# Bug 1349: reports and pages said false things beside a right result

2027-01-10. In force. Fixed in part.

**Found** by testers of the public page, the auditor's tools, the console and a year of plain use. Each sentence had been written before the feature that made it false.

| what was said | what is said now |
|---|---|
| The audit page called it proved that no code was used twice, though a holder had cast three ballots | No member has two ballots. It gives the ballots by proxy, says that the record cannot show that a proxy was given, and tells whose a receipt by proxy is |
| The public page had no word of proxies or of a smaller electorate | It gives both below the outcomes |
| "Too few voted", of constituencies that were counted together because they count alike | That they count alike |
| One open bloc made every voter's crowd "about 1" | It names those who vote openly, and gives the crowds of the others |
| An aborted round and its rerun never named each other | Their pages link to each other. The report and the terminal name the earlier round, and the report gives the time of an abort |
| The audit page did not say who had called a vote off, or why | It lists them |
| A member who moved was "revoked" and "added" | The report, the terminal and the page say that a move counts as both |
| The bodies were shown the first day's roll for a later vote | `approve` asks the board, and gives the roll as it stands, or says that it could not ask |
| The console's Turnout gave a chair's vote as open until its latest end | It gives the chair's earliest close too |
| A rule was refused for a capital letter | It is taken: see [bug 1343](bug-1343-each-constituency-left-some-out.md) |

**Cost.** `approve` asks the nodes, and waits 5 s for them if the board is down. The page of a rerun or of an aborted round asks once for the register's list of rounds.

**Tests.** The cases `bug_1349_…`, and `bug_1346_the_pages_give_all_that_a_weighted_outcome_rests_on`.

**A dead heat.** Meek's rounding can part two candidates who are exactly tied by hand. The result showed both with 10 votes, and one as having the fewest. The winner is the specified one, and must stay so, since a record names its rule. So wherever ties are told, a count now says when a seat went by under a hundredth of a vote, and by how much. That covers an exclusion and the last seat by the quota, in both methods. Exact fractions would tell a true tie from a true hair, but Meek's method never reaches its limit. The tests are the case `bug_1349_a_dead_heat_…` and `a_dead_heat_that_the_rounding_parts_…`.

**Left.**

- The console has no form for reserved seats, loses unsaved fields at "Save the file", and does not list who has withdrawn.
- Most of the small faults of wording in the console's projector and Votes, and in the search of the comments.
