# Bug 120: `reissue` gave back the code that it should void

2027-01-06. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** A reissue wrote its letters, and could not print its lines. When one letter was stolen, the next reissue gave the same code. Found by a tester of the issuers' tools.

**Cause.** A code counted as undelivered until the lines were printed, and any later reissue took an undelivered code up again.

**Fix.** With `--out` the folder is the delivery. Also, before a code is shown or written, the command notes for which set of members. Only a run for that same set takes it up again.

**Test.** `a_code_that_may_have_been_seen_is_voided_by_the_next_reissue` in `cli/tests/guides/interruptions.rs`.

**Cost.** One more write. After a kill between the delivery and its note, the very same command still gives the same codes, and says so. It must, to spend no reissue twice.
