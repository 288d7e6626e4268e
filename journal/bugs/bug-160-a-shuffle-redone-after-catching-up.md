# Bug 160: a server that catches up slowly computes an accepted shuffle again

2027-01-06. In force. Fixed.

**How it showed.** On crowded cores, `a_liar_a_lost_disk_and_a_server_that_is_cut_off_bring_about_no_remix` failed once with "a server began a shuffle that it had seen accepted".
The restored server began it 0.7 s after it had replayed the board, although an honest peer held the blob. The bytes were the same, so it was only waste. It broke P26.
A tester of the rehearsals found it.

**The cause.** A server computes its own lost work again once it has lacked blobs for 30 s, or 2 s in that test. The wait counted from its last look at which nothing was missing.
That look could be from before it caught up, when its board was empty. The replay had taken about 2 s. That no look fell within it is inferred from the node's events.

**The fix.** The wait counts from the first look at which something is missing.

**Test.** `a_server_that_was_long_catching_up_asks_its_peers_before_it_shuffles_again` in `crates/core/tests/remix.rs`.

**The cost.** If no peer has the blob, such a server begins up to 30 s later.
