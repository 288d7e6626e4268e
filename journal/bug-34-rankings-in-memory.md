# Bug 34: a ranked question outgrows a node's memory

2027-01-06. In force. Open.

Reviewers of the mix and of the result, and a tester of scale, found that with 2.4 million ranked ballots every node holds 1,207 to 1,363 MiB on a budget of 1,024.
A node keeps each result decoded and as JSON, twice with comments apart, and copies the rankings for each track. `expected_peak` counts none of it.

No fix has been tried. The one proposed keeps the JSON and the BLT files on disk, and drops the decoded rankings.

`tests/known-issues/timed/bug_34_rankings_fit_in_a_nodes_memory.py` shows it with real nodes: 240,000 rankings took a witness 100 MiB, which at full size is 1,003. It does not cover the memory of BLT downloads.
