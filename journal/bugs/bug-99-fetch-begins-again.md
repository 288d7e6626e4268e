# Bug 99: `fetch` could not be resumed

2027-01-06. In force. Fixed.

**How it showed.** After Ctrl-C it fetched everything again, and left its earlier download in a hidden folder. Found by a tester of the clients.

**Cause.** It wrote into a new temporary folder each time.

**Fix.** It writes into `NAME.unfinished`, goes on with that, and renames it at the end.

**Test.** `a_secret_is_destroyed_only_for_the_whole_record_and_a_damaged_one_is_fetched_again` in `cli/tests/guides/ending.rs`. The case that first
showed the bug now passes.

**Cost.** A `fetch` that fails leaves that folder.
