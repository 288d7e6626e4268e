# Bug 107: `comments --withhold` acted on another round

2027-01-06. In force. Fixed.

**How it showed.** With one retired round and one approved, it confirmed, changed the approved one, and the comments stayed public. Found by a tester
of the operator's tools.

**Cause.** That of [bug 12](bug-12-retire-picks-a-round.md).

**Fix.** The same: the command asks for `--round`.

**Test.** `a_secret_is_destroyed_only_for_the_whole_record_and_a_damaged_one_is_fetched_again` in `cli/tests/guides/ending.rs`. It covers the shared
look-up through `retire`. The case that first showed the bug now passes.

**Cost.** None beyond bug 12's.
