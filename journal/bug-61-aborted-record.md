# Bug 61: an aborted round's record can become unverifiable

2027-01-06. In force. Open.

The [journal of the remix](remix.md) admitted this, and a reviewer of the known issues listed it. An aborted round's record holds its accepted shuffles. Three liars and one lost disk can take every copy of one,
and no remix is valid after an abort. No record of that round then verifies, although nothing was decrypted.

No fix has been tried. Either the record of an abort could do without its blobs, or a remix could drop the attempt.

`known_issue_61_an_aborted_round_can_be_verified_after_a_blob_is_lost` shows that neither way is open.
