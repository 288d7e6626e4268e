# Bug 13: `finish` synced nothing of the record

2027-01-06. In force. Fixed.

**How it showed.** After an imitated power cut, `finish` called an emptied blob wrong on every run. Found by a reviewer of the commands.

**Cause.** The writer removed its mark `unfinished` with no sync, and nothing was ever fetched into a complete folder.

**Fix.** The writer syncs the mark first, and every file before the mark goes. A blob or board whose sync fails is removed. If a complete folder has a
flaw that damage can cause, `finish` and `verify --follow` mark it unfinished and fetch what is wrong. They do so only if it holds nothing but this
round's files. A flaw that someone signed is still reported, and its evidence kept.

**Test.** `a_record_is_not_complete_until_every_blob_is_on_the_disk` in `conformance/tests/record.rs`, and
`a_secret_is_destroyed_only_for_the_whole_record_and_a_damaged_one_is_fetched_again` in `cli/tests/guides/ending.rs`. Both fail without the fix. The
case that first showed the bug now counts 18 syncs.

**Cost.** `finish` and `fetch` wait for the disk at the end. That was not timed at full size.

A tester of the fix found that a `.DS_Store` in the folder still made `finish` say WRONG. It now names the file, and exits with 1.
