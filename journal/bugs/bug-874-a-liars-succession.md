# Bug 874: one peer's succession took a node to several GiB

2027-01-09. In force. Fixed in part.

**How it showed.** A tester of the core answered a waiting node with 96 MiB of well-formed votes and no receipt. Its memory went from 52 MiB to 1,755.

**Cause.** The node decoded the whole succession before it checked anything. A vote of 41 bytes takes a tree node of about 700. Votes were added to the handover after 0.4.0.

**Fix.** `Succession::parse` hashes the votes as bytes, and decodes them only if the handover is the one that the successor names. The format is unchanged. Checking the receipts first would not do, since they are public once the roll has passed.

**Test.** `tests/cases/change-of-bodies/bug_874_*`, the tester's case, which failed before.

**What is left.** As in 0.4.0, an answer of up to 256 MiB is held in memory, from up to T + 1 peers at once, and its receipts and changes are decoded unchecked. That was not measured.

**Still open on 2027-01-10.** A lying peer can make a node hold hundreds of MiB that it has not checked. **No test shows it.** None has been written yet.
