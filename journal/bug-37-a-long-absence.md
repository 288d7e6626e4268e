# Bug 37: a node that was cut off for days runs out of memory when its link returns

2027-01-06. In force. Open.

A tester of scale found it in the simulation: about 30 MiB for each hour away from a live board.

**Cause.** If the first certificate to arrive finalizes nothing, the engine opens a request for every view in the gap.

The tester's trial fix drops such certificates from over 10,000 views ahead. It was not taken: by reading, a node would then never return to a board that had gone so far without a final block,
which liars can arrange while it is away (bug 30). Nothing else was tried.

**Test.** `known_issue_37_a_node_that_was_cut_off_for_hours_returns_in_little_memory` takes 175 MiB after 100,000 views. The same tester's 150 MB for a long window's blocks has no test.
