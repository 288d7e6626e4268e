# Bug 898: the console and the totals numbered questions differently

2027-01-10. In force. Fixed.

The console counts all questions in one run, and `totals.toml` counted the common ones. With a local question in between, paper votes for one motion were added to the next, whose Yes and No fitted.

| a name that is | verdict |
|---|---|
| a short `name` in `round.toml` | An auditor has only the record, and could not read the totals. The file can also be edited after the vote |
| a new field of the manifest | A change to both verifiers, the pages and the vectors. Records of 0.5.0 would still have none |
| the title | Chosen. It is signed, every screen and paper shows it, and old records have it. A long motion must be pasted |

So two questions of one ballot may no longer share a title. A number is still taken where it has one meaning, which is without local questions, and for an old record's questions that share a title.
A stored `totals.toml` with numbers and local questions is refused with the titles, since it is the very file that may be wrong. The console's form for a withdrawal offers the elections by title.

Tests: `totals_that_the_record_rules_out_are_refused`, `two_questions_cannot_share_a_name`. The totals in `report.rs` now give titles, and case 664 and `slips.test.ts` choose the election by its title.
