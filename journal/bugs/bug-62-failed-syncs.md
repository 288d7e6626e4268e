# Bug 62: after a failed sync a node signed blocks that its disk lacked

2027-01-06. In force. Fixed.

A tester of the disks gave eleven nodes one failed sync each, on real ext4, and later cut the power of all. Of 718 receipted ballots, 558 were left, and the board stopped.

**Cause.** When a sync fails, Linux keeps the pages readable and stops trying to store them. The round started again, read them from the cache, synced with success, and appended after the hole.

**Fix.**

| file | what a start does |
|---|---|
| blocks | `data/board/synced` notes the length up to which every sync succeeded. The rest is written again, synced, dropped from the cache, and only then read. The note is not synced as it grows, since an old one only means more doubt |
| votes, and the mark | Each file is copied into a new one. Without room for that, it is written again in place |
| a shuffle's entry (part of bug 61) | It is written again before it counts |
| a folder, mark or secret that a second try finds in place | Its name is synced again |
| inputs, and waiting ballots | As before: the first are built anew, and the second file is replaced |

A failed write of blocks, votes or waiting ballots is also cut off at once. The issuer's journal has its own entries.

**A wrong guess.** The first fix dropped the cache and then read. On the ext4 of Linux 7.3 a failed page that has left the cache gives EIO at every read, with `O_DIRECT` too,
so the node never started again. Writing it again, or cutting it off, mends that. A tester of this fix found the same trap in the votes and the waiting ballots, and that the copy kept a node with a full disk from serving.

**Tests.** The simulated disk now loses a failed sync's writes as Linux does, with two kinds of cache. `a_failed_sync_on_each_node_in_turn_and_then_a_power_cut_of_all_lose_no_block`,
`blocks_stored_after_a_failed_sync_and_a_restart_outlast_a_power_cut`, `a_node_relies_on_no_file_of_its_journal_whose_sync_may_have_failed` and
`a_release_that_is_only_found_in_the_journal_is_written_again_before_it_counts` each failed with the fix taken out. The second syncs of names have no test.
`a_read_that_fails_as_a_node_starts…` now fails the copy's read and the replay's in turn.

**The first case, again.** Its script found no hole after five failures, and so cut no power. Made to go on, with one failure on each of eleven nodes, it kept 646 of 646 ballots.
With each node killed before it could cut the write off, it kept 456 of 456. With the failures in the vote journals it kept 1,240 of 1,240, and every journal.

**Cost.** An unsynced write of eight bytes for each batch of blocks. At a start, a copy of the journal's few files, and after a crash a read of all blocks from the disk. The time was not measured.

**What remains.** If a node is killed between a failure and the cut, and those pages also leave the cache, ext4 may refuse to read the file until it is mounted again.
The round then does not start on that node, and nothing is lost. The operator's guide says to reboot.
