# Bug 03: the answers' record passed for the whole one

2027-01-06. In force. Fixed.

**How it showed.** Three of four servers retired on a record from `fetch --answers`, and 300 receipted comments were never mixed. With such a folder,
`finish` wrote a `comments.csv` with no comment and said to retire. Found by a reviewer of the commands, and a reviewer of the result.

**Cause.** `retire` asked only that the board in the folder ends, and a short board ends with the answers. `finish` and `verify --follow` took any
complete folder.

**Fix.** `retire --record` verifies the record, and needs a whole one or an abort. So a record that lacks a blob no longer passes either. `finish` and
`verify --follow` refuse the answers alone, and another round's record, with exit code 1. They do not add comments to such a folder, since it may have
been made so that it holds none.

**Test.** `a_secret_is_destroyed_only_for_the_whole_record_and_a_damaged_one_is_fetched_again` in `cli/tests/guides/ending.rs`.
`the_answers_alone_or_another_rounds_record_never_pass_for_the_whole_round` in `cli/tests/verify.rs`. Both fail without the fix, and the three cases
that first showed the bug now pass.

**Cost.** `retire --record` takes as long as `parmix verify`, and up to 1 GiB beside the node.
