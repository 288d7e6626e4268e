# Bug 1580: every ballot waited for the review of presence

2027-01-10. In force. Fixed in part.

**How it showed.** A review of the design found it by reading. It was never seen in a run.

**Cause.** Once a second a server sorts its table of open pages several times, under one lock. Each ballot took that lock to note that its member gets through. A relayed one did so while it held the pool's lock, and so stopped all others.

**Fix.** A ballot that finds the table in use goes into a short list, which the table's next user empties first. Every decision sees the same ballots as before.

The study suggested reviewing a copy. But a review also writes to the table, so the copy would have to be merged with what came meanwhile.

**Cost.** One more uncontended lock for each ballot.

**Test.** `a_ballot_does_not_wait_for_a_review_and_is_noted_after_it`, which without the fix never ends.

**Left.** A presence still waits for a review, on a thread that also serves ballots. It reads the roll there too, and `/v1/lines` asks for a file's size on the readers' threads. On a slow disk those hold the thread. Neither was measured.
