# Bug 631: a repeated call made a second vote

2027-01-09. In force.

A tester of a round's life repeated `chair call` during an announcement, and stalled the link for six seconds. The board then had two votes on one motion.

**The cause.** The command asked for the next number, and then separately for the standing of the last vote. It took no answer to the second question for "has ended".

**The fix.** Both come from one answer on which T + 1 servers agree. If that answer is old, so is its number, and the board refuses the call.
The console's call also carries the number that the chair's screen expects, so a request that was held up calls nothing.

**The test.** `tests/cases/meetings/bug_631_*`. The fix costs nothing.
