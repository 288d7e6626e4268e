# Bug 198: a code went to the employer, or to no town

2027-01-08. In force. Fixed.

**How it showed.** A list had `name` and `address` twice, and the letters took the second pair. Another had `address`, `town` and `postcode`, and the letters printed only the first.

**Cause.** A row became a map from headings to cells, so the last of two won. The template knew one column for the address.

**Fix.** Asking a table for a heading that it has twice is an error, and the letters ask for every heading that their template uses. A repeated column that nothing uses does no harm, and passes.
The address is every column with a usual heading, or those in `address_columns`. No list of headings covers every language, so `propose` shows the first letter's address and names the columns that are not printed.

**Test.** `a_letter_has_the_whole_address_and_never_one_of_two` in `cli/tests/organiser/lists.rs`.
