# Bug 617: `member_count` did not vouch for every true member

2027-01-09. Replaced by [a second fact for every list](../a-second-fact-for-every-list.md).

**Found** by a tester of the returning officer's work. `david` was refused under the lone heading `id`, since it ends with that heading. `suma` was refused as a total, with no way out.

**Cause.** Both were objections, and the count overruled only doubts.

**Fix.** With `member_count`, neither is raised. One stays: a known word for a total, in the only row that has no name. Its message now gives the way out.
No row is refused for its looks once its id is on the folder's roll.

**Test.** `the_count_vouches_for_an_id_that_ends_with_the_heading_or_means_a_total`.

**Cost.** Whoever copies `member_count` from the list itself loses two more checks.
