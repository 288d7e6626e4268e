# Bug 191: a ballot that is cast as the cutoff moves waits over 2 s

2027-01-07. In force. Fixed by [the closing period](../closing-period.md).

**How it showed.** The checker of the promises raced an extension against the cutoff, with no liar. With seed 3107246, three ballots that were sent just after the old cutoff had their receipts after 2.3 to 2.6 s.
P8 allows 2 s. With seed 710034, two of the last 12 ms took 2.1 and 2.4 s. All were counted, and the cores were under half busy.

**The cause** in the first run was that servers turned them away until the extension was on the board, and the clients paused before they tried again.

**The fix.** A server no longer turns a late ballot away. It pools and relays it, and the request waits. The block that brings the extension can carry the ballot too, and if the seal wins, the same request gets `closed`.

**Tests.** `a_late_ballot_waits_for_the_seal_or_an_extension_and_is_no_work_meanwhile`, and in the simulator `a_late_ballot_has_its_outcome_within_a_second_of_the_seal_or_the_extension`.
A ballot that comes after the cutoff still waits for the extension itself, which servers begin only 2 s after the cutoff.
