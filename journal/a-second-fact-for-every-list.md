# A second fact for every list, in place of guesses

2027-01-10. In force. It ends bugs 67, 606, 612 and 883.

## The problem

A row of totals can be, byte for byte, a member: `3,` below three rows is member 3. Each earlier fix added a rule about looks, and each rule met a list that it misjudged, in one direction
([281](bugs/bug-281-a-count-taken-for-a-member.md), [617](bugs/bug-617-true-members-refused.md)) or the other ([606](bugs/bug-606-a-total-in-a-desks-list.md), [883](bugs/bug-883-a-footer-among-cells-that-differ.md)). Four cases were expected failures, since no rule on the bytes can pass them.

## Options

| option | verdict |
|---|---|
| More rules | Impossible for those four. `desk_list.rs` had seven ways in which a number might sum up other rows |
| Show the number found, and ask for a yes | 0.5.0 did. Whoever is shown a number agrees with it |
| Require a number from outside, and never show ours | Chosen. It costs one setting, and breaks scripts that lack it |
| For a desk's list, always `--expect` | A list of names is already a second fact for each row, and also catches a mistyped id, which a count does not. So either will do |

A refusal says "more" or "fewer". That lets a stubborn user search for the number, and tells an honest one what to look for.

**Candidates are counted only if they come from a file.** The plan was a count for every election. Beside `options = [...]` it would be typed from the same line, so it is no second fact, and it would have broken
every election of 0.5.0 and slowed a chair in a live meeting. It is checked there if it is given. One number covers all constituencies, since a thousand would not be typed.

**What the guesses became.** They name the odd row when the count is wrong, and warn when it is right. The warning matters: with the count required, two spellings of one id with different names pass by default, which 0.5.0 refused.
Three things still refuse a row by themselves: a repeated heading, a spreadsheet's error, and a "Total" that alone has no name. A list for `add` is refused on a hint too, unless it has `--expect`, since it has no rows on file to match.

**A wrong first rule for matching.** "Any cell that agrees" lets `2,Ayr` below two members from Ayr pass as member 2, who lives there too. So only a name, an email address, or a cell that no other row shares counts.

**Old folders.** A roll is its own second fact, so only a new roll needs `member_count`, and only a new proposal `candidate_count`.

| lines, without tests | before | after |
|---|---|---|
| `strays.rs` | 205 | 161 |
| `desk_list.rs` | 214 | 142 |
| `candidates.rs` | 69 | 46 |
| `table/stated.rs` | | 38 |

The hints shrank less than we hoped: most of `strays.rs` learns what the rows have in common, which a hint needs as much as a refusal did. One reading of the list is gone.

A row added to `members.csv` after the letters stops `invite` and `mail` at its line, until `issuer import` has shown that it has no vote. Otherwise whoever adds a forgotten member there would hear nothing.

## Tests that changed

The rigs now state the counts as the lists have them (`rig/counts.py`, `tests/support/counts.rs`), unless a test gives its own. Every test of a wrong list gives the true count.

| old | successor |
|---|---|
| `known_issue_67_…`, `a_list_that_lost_members_in_a_join_fails_its_count` | `a_list_that_lost_members_in_a_join_is_refused_with_or_without_its_count` |
| `known_issue_612_…` | `a_total_with_an_unknown_label_and_no_number_is_no_candidate` |
| `known_issue_606_…`, `known_issue_883_…`, `a_summary_is_refused_at_its_line_…` | `a_row_that_does_not_match_the_file_…` for lists with names, and `a_list_with_nothing_to_compare_…`. All are still refused. Those without names are refused whole, and no longer always at a line |
| `a_true_member_with_a_low_number_…` | The same. Its lists without matching names now need `--expect` |
| `a_last_row_that_counts_the_others_is_refused_unless_…` | `…_is_named_if_the_count_has_no_room_for_it`. The look for a neighbour is gone |
| In `two_spellings_are_two_members_…` and `a_member_who_looks_like_none_…`, a refusal for want of a count | The same rows are named when the count has no room for them |
| `the_second_issuer_reads_its_own_list_…` | It is refused by `member_count`, before the two lists are compared |
| Cases 606 (untidy lists), 616 and 765, `a_new_letter_has_the_row_on_file_…` | Their lists come with `--expect`. A look-up with no `--expect` no longer refuses a total, and changes nothing |
| "exactly 8 members" in the console's review, and "exactly 3 members" | Gone with that question. `vote.test.ts` now sees a wrong count refused |
