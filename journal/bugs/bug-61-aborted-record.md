# Bug 61: an aborted round's record could become unverifiable

2027-01-06. In force. Fixed.

**How it showed.** The [journal of the remix](../remix.md) admitted it, and a reviewer of the known issues listed it. Three liars and one lost disk can take every copy of an accepted shuffle. No record of an aborted round then verified,
and a follower waited for ever.

**Cause.** The record of an abort held the accepted shuffles, and no remix is valid after an abort.

**Fix.** An aborted round has no recorded offer (spec 4.1), in both verifiers. It claims nothing about the mix: the board alone shows who asked for the abort, and that no share was offered.
A follower drops its open checks when it reaches the abort. Nodes keep the shuffles and the evidence that they hold, and still serve them.

A remix after the abort would have needed a majority that works, which is often why a round was aborted. Optional blobs would have left `fetch` not knowing when to stop.

**Test.** `an_aborted_round_can_be_verified_after_a_blob_is_lost`, `a_follower_of_an_aborted_round_waits_for_no_lost_blob`, and `test_neither_record_of_an_aborted_round_has_a_blob` for both verifiers.

**Cost.** A change of format. In an aborted round a verifier checks no shuffle, and takes the blame `accused` on its T+1 signatures, as it does for a replaced attempt. So more than T liars could blame an honest server there.
