# Bug 67: a list gave one member two codes

2027-01-06. In force. Fixed. A join that leaves no trace is caught by the number of members, which is [now required](../a-second-fact-for-every-list.md). What is called open below was so then.

**How it showed.** With lines that end in CR alone, a repeated id passed. Ada voted twice, and Bo and Chen shared a code. Two lists joined with their
headings gave a member called "id". An id in NFC and in NFD was two members. Found by a tester of the clients, and a tester of the organiser's and
issuers' work.

**Cause.** Rows were told apart by their line numbers, and only LF was counted. Ids were compared by their bytes in lower case.

**Fix.** An id is repeated if it was seen before, whatever the lines. A lone CR counts as a line's end. A row that repeats the headings is refused.
Ids and constituencies are compared without invisible characters, and with accents composed.

**Test.** `a_list_that_would_give_someone_two_votes_or_none_is_refused` in `cli/tests/organiser.rs`. It fails without the fix, and both cases that
first showed the bug now pass.

**Cost.** The command names the crate `icu_normalizer`, which it already held through the parsing of URLs. No member can have the id column's heading
as an id.

A tester of the fix got four more lists through. A no-break space, a quote or a control character in an id, and a second heading with another name for the id, are now refused.
A fifth was two lists of one column, joined with no line end between them, which made one id of a member's and the heading. A list of one column is now refused if an id
ends with its heading (`lists_of_one_column_that_are_joined_without_a_line_end_are_refused`). The cost is that "david" under "id" needs a second column.

**No reader can tell** if the second list has no heading, or another. `1`, `2` joined so to `3`, `4` gives the very bytes of a right list of `1`, `23` and `4`. Only the number
of members tells them apart. Since 2027-01-08 nobody needs to join lists, because `members` takes several files. `propose` puts the number into its question, and `member_count`
makes a wrong one an error (`a_list_that_lost_members_in_a_join_fails_its_count`). Having the officer type the number was considered. It would break every script that answers
"yes", and a person would copy the number from the line above.

Since `member_count` is optional, `known_issue_67` stays as an expected failure.
