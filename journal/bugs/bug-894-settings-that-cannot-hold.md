# Bug 894: a later vote ignored its list of members

2027-01-10. In force. Fixed.

A later vote named a list of four, and a fifth member got a receipt. `round.toml` is one type for every kind of vote, and a vote on another's register never read its list.

Obeying it takes an electorate for each vote, which is a change of format. So it is refused. We then went through every field of `Plan`, and asked which kind of vote does not read it:

| passed over by | settings |
|---|---|
| a later vote | `members`, a `members.csv` beside it, `member_count`, the columns, both issuers, `printed_letters`, `term_ends`; and the pages and their `words`, unless the bodies change |
| a correction | `term_ends`, which `propose` even called "unchanged", and `member_count` once there are letters |
| a meeting | `withdrawals = true`. An embargo and an early seal were refused already |
| any vote | `comments` without `comment_bytes` |

A type for each kind of vote would refuse these when the file is read. But then `finish` could not open a folder of 0.5.0 that has one, and a plan that is copied from the first vote would be refused for saying what is true.
So only `propose` refuses, and a later vote may repeat the first one's values. `members` is always refused, since the same name is another file in another folder.

Not refused: `address_columns` without printed letters, and a `term_ends` that counts from now, which cannot be compared with the register's.

Tests: `a_later_vote_refuses_every_setting_that_it_cannot_obey`, `a_setting_that_the_letters_have_fixed_is_refused`.
