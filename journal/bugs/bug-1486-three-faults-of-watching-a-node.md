# Bug 1486: a silent alert, a wrong step in the guide, and a damaged blob in a cache

2027-01-10. In force. Fixed in part.

A tester of the operator's tools found all three, and each has that tester's case.

**`ApprovalsMissing` was silent for a register's first vote.** The gauge read the board, which makes no block until enough bodies have approved that vote. Until the first block it now reads the node's folder. It cannot name who is missing.

**The guide's way to read `/metrics` failed behind the shipped nginx.** The node rightly takes a forwarded request for a stranger's. The guide now names the inner address. Trusting a forwarded address that is the machine's own would have needed the node to know all of those.

**Left: nginx can keep a damaged blob for a year.** A node checks a blob at most once a minute, and serves it as immutable. A bit that changes on the disk within that minute reaches the cache, and stays after the node has mended its copy. Readers check hashes and ask another node, so no result is wrong. The mend is to check each piece as it is sent. It was not tried, and the case is an expected failure.
