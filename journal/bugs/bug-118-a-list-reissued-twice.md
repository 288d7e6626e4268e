# Bug 118: a half-finished list of reissues spent them twice

2027-01-06. In force. Fixed.

**How it showed.** An outage left 93 of 250 reissues uncertain. Run again, as it advised, the command voided the letters of the others and used up the allowance, so the 93 could never
get a code. Found by a tester of the issuers' tools.

**Cause.** Nothing told a second run of a list from a new request for the same members.

**Fix.** If a run fails for anyone, it notes the others as done for that very set of members. A run for the same set leaves them alone and says so, until one ends without a failure.

**Test.** `a_list_that_failed_for_some_is_run_again_only_for_those` in `cli/tests/guides/interruptions.rs`.

**Cost.** To replace such a member's code again, name them apart. A list with other members is a new request, which the command says.
