# Bug 67: a list gave one member two codes

2027-01-06. In force. Fixed.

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
One remains: two lists of one column that are joined with no line end between them make one id of a member's and the heading, and nothing tells that from an id.
