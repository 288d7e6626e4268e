# Bug 191: a ballot that is cast as the cutoff moves waits over 2 s

2027-01-07. In force. Open.

**How it showed.** The checker of the promises raced an extension against the cutoff, with no liar. With seed 3107246, three ballots that were sent just after the old cutoff had their receipts after 2.3 to 2.6 s.
P8 allows 2 s. With seed 710034, two of the last 12 ms took 2.1 and 2.4 s. All were counted, and the cores were under half busy.

**The cause** in the first run was that servers turned them away until the extension was on the board, and the clients paused before they tried again.

**Why it is open.** It was told from [bug 173](bug-173-ballots-of-the-last-instant.md) only in the last check before the release. No fix was tried, and it has no test yet.
