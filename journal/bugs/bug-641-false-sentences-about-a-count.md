# Bug 641: sentences about a count were false

2027-01-09. In force.

A tester of the results found five, and a count sheet with no constituency. No winner was wrong.

| it said | the cause | now |
|---|---|---|
| "the fewest", or "tied for last place", of a candidate who was not last | the words took every exclusion for that of the last, though a reserved seat can keep someone lower | the count records whether anyone had fewer, and the words and the pages print that |
| one lot among three as two lots between two | each loser's stage names only the winner | losses in a row with the same votes, to the same winner, are one tie |
| "Ann and Bo and Cy" | | "Ann, Bo and Cy" |
| "Nobody else had a vote", though one who withdrew had most | the sentence is older than withdrawals | "Nobody else who still stands" |
| 6.2% in the report, and 6.3% on the page | Rust rounds a half to even, and browsers round it up | the report rounds up, in whole numbers |

A local election's count sheet now begins with its constituency.

**The tests.** `tests/cases/pages/bug_641_*`, and in `crates/stv/tests/rulebook.rs` those on an exclusion's reason and on one lot among three.

**The cost.** A step in `/v1/winners` can have two more fates, `excludedUnreserved` and `lostByLot`, and only with reserved seats. An organiser's own translation needs a string for each.
