# Bug 126: one liar captured the audit page's download of the board

2027-01-06. Replaced by [one-downloader](../one-downloader.md).

**How it showed.** A server answered with two true blocks and 16 MB of padding. The page took it for the quickest node, and downloaded 2,340 MB for a board of 64 MB. The verdict was right.
A tester of the clients found it.

**The cause.** Only the last finality of a page is checked, and nodes were ranked by bytes a second.

**The fix.** A node whose page is over twice as long as its blocks need is asked last. The page is still used, and the node is not named, since an honest finality can be long after an outage.

**Test.** `a_node_that_pads_true_blocks_is_asked_last` in `crates/audit/tests/served.rs`.

**The cost.** None. A liar can still double the download.
