# Bug 12: `retire --remove` deleted another round

2027-01-06. In force. Fixed.

**How it showed.** An operator who declined a proposal without `--round` lost a retired round's record. Found by a reviewer of the commands.

**Cause.** Without `--round`, a command took the first state that had a round, and not the only round that fitted.

**Fix.** Every operator's command now asks for `--round` if several rounds fit. Removing an approved round always needs it, since the proposal that
was meant may not have arrived.

**Test.** `a_secret_is_destroyed_only_for_the_whole_record_and_a_damaged_one_is_fetched_again` in `cli/tests/guides/ending.rs`. It fails without the
fix, and the case that first showed the bug now passes.

**Cost.** `--round` is needed more often.

A tester of the fix found that an empty `--round`, as from a variable that is not set, still counted as naming a round. It is refused now.
