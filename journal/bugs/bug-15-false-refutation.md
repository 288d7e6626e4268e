# Bug 15: every honest node called a right record wrong

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the mix had three liars, beside one lost machine, put a remix into the block that published the answers. All seven honest nodes refuted the record, and served no result.

**The cause.** A node judges the answers early, as they stood at the entry that published them. Its checks come from the state after the whole block, in which that attempt has been replaced.
So some checks were never called for, and a missing check counts as a flaw.

**The fix.** `Verifier::answers` gives no answers that have an offer for which no check has been or will be handed out. The node then waits for the answers of the remix. `verify --follow` takes its early answers from the same place.

**Tests.** `answers_that_are_remixed_in_the_block_that_publishes_them_are_not_called_wrong` gave "the check of server 0's shuffle" as missing before the fix, and passes.
The first case was run again once with real processes: the remix came, no honest node refuted, and the result was served. Its lie is not in the lab.

**The cost.** None that we saw. Those answers get no early verdict, and the remix's do.
