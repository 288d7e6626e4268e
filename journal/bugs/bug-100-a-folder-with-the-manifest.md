# Bug 100: `verify --follow` said WRONG before any record existed

2027-01-06. In force. Fixed.

**How it showed.** An auditor had saved the manifest in the folder for the record. Found by a tester of the clients.

**Cause.** Any folder with a manifest and no mark `unfinished` was taken for a complete record.

**Fix.** A folder with only parts of this round's record is filled. One with other files gives exit code 1, and no verdict.

**Test.** `a_secret_is_destroyed_only_for_the_whole_record_and_a_damaged_one_is_fetched_again` in `cli/tests/guides/ending.rs`. The case that first
showed the bug now passes.

**Cost.** None.
