# Bug 37: a node that was cut off for days runs out of memory when its link returns

2027-01-06. In force. The fault below was mended, the index on 2027-01-10. Fixed in part.

**How it showed.** A tester of scale found it in the simulation: about 30 MiB for each hour away from a live board.

**The cause.** If the first certificate to arrive finalizes nothing, the engine opens a request for every view in the gap.

**The fix.** Such a certificate is kept from the engine if it is over 4,096 views past the node's last final block, also when it comes as an answer to a request. A finalization always passes, and then the gap is gone.
That rule alone was the tester's trial, and would strand a node whose peers have no later finalization. So the certificate also passes when the heartbeats of more peers than can be faulty
show that they are that far on with no later final block. Such a gap is real, and grows slowly ([bug 30](bug-30-blocks-that-are-not-final.md)).

**Tests.** `a_node_that_was_cut_off_for_hours_returns_in_little_memory`, and `a_node_returns_to_a_board_that_has_gone_far_without_a_final_block`, which the trial fails.

**The cost.** Each certificate is decoded once more.

**The index, at first left open.** The same tester measured that a node keeps about 64 bytes for each block. That is 150 MB if each of 2.4 million ballots has a block of its own, and P63 says that memory does not grow with the inputs.
`expected_peak` now counts it, so `propose` and `preflight` tell the truth (`a_long_windows_blocks_and_a_second_issuers_changes_are_counted`). At full size, with a budget of 1 GiB and the default allowances,
the estimate rose from 831 to 978 MiB. With two issuers it is 1,076 MiB, so `preflight` asks for more than 1 GiB.

Two ways to bound it were weighed, and neither was built. An index on the disk is one more file that must survive failed syncs and a full disk, on the path of every receipt. A sparse index makes each look-up of an old block read many others.
Both change the store on which the board's safety rests, to save memory that the estimate already counts.

**The index, mended.** The plan was a file of 16 bytes a height that is only a cache. But the store already writes that index: each checkpoint lists the blocks since the one before, with a checksum.
So memory now holds one place for each checkpoint, which is 16 bytes for 8 MiB of blocks, and the last four checkpoints that were used. There is no new file, no new format and no new way to fail. A look-up of an old block reads one more record, of up to about 1 MB.
The heights of a chain's sections are kept as runs.

`a_store_holds_no_more_in_memory_for_six_hours_of_blocks_than_for_two` replaces `known_issue_37`, whose 10,000 blocks came to one checkpoint. It stores 216,000 blocks, and counts the index's bytes.
**Not measured:** a whole node over six hours. So `expected_peak` still counts 64 bytes a block. Each block still takes 1 kB of disk.

**Still open on 2027-01-10.** Each block takes 1 kB of disk, so 12 million ballots may exceed the estimate. No node has been run for six hours. **No test shows it.** None has been written yet.
