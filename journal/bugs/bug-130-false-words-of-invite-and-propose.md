# Bug 130: `invite` waited for an aborted round, and `propose` called a changed list unchanged

2027-01-06. In force. Fixed.

**How it showed.** For a round that was aborted before it had a key, `invite` said to try again later. `extend` called an agreed cutoff certain after an abort. After the letters, a member was struck from the list, `propose` said that nothing had
changed, and the member voted. Found by a tester of the issuers' tools.

**Cause.** `invite` read the stage only once it had the key, and `extend` never did. Once there were letters, `propose` did not read the list.

**Fix.** `invite` reads the stage also when there is no key, and `extend` before it says "certain". `propose` refuses a list with other members, and points to `parmix issuer`.

**Tests.** `an_extension_of_a_round_that_has_since_been_aborted_is_not_called_certain`,
`a_round_that_was_aborted_before_it_had_a_key_is_not_waited_for` and `after_the_letters_a_changed_list_is_not_called_unchanged` in `cli/tests/guides/corrections.rs`.

**Cost.** To send a proposal again after the letters, the list must be as it was, or gone.
