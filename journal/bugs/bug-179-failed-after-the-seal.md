# Bug 179: changes that had landed were called FAILED after the seal

2027-01-07. In force. Fixed.

**How it showed.** `revoke` and `add` had no certain answer while nodes were down, and both landed. Run again after the seal, both said "FAILED: the round has
closed", though the changes count in the electorate. `reissue` did the same. A tester of the operator's tools found it.

**The cause.** A closed board was a refusal before anything had looked at the member's slot.

**The fix.** That refusal now carries the slot. `revoke` reports a half that is revoked as it does before the seal. `add` says `made-earlier` of a member who has the
late slot that is asked for. `reissue` says so if a reissue whose code was never delivered has a receipt, or if an unfinished run for the same list served that member.
Neither gives a code or writes a letter, and nothing new is noted as asked. A reissue that meets the seal on its way also asks for the receipts of the earlier ones.

**Tests.** `after_the_seal_only_a_change_that_is_not_on_the_board_is_called_refused` failed before the fix. No test has the seal fall between a reissue's look-up and its change.

**The cost.** A new state in the commands' JSON. Exit 0 from `add` or `reissue` after the seal comes with no code.
