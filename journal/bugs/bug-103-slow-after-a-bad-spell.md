# Bug 103: after a bad minute the board stays slow

2027-01-06. In force. Fixed.

**How it showed.** A tester of the core made views time out for 70 s, and then left one to three nodes down. Members waited 14 to 31 s more for a receipt, where 10 s are promised.
On thin or lossy lines, key generation took minutes.

**The cause.** Each slow view lengthened the timeout by half, up to a minute, also in an outage where no timeout would have helped. Only a view with a block shortened it, by a fifth.
Each dead leader then cost a third of it or more. In key generation every deal went to every peer twice a second, and then whole in each leader's block.

**The fix.** While its timeout is stretched, a node pings its peers once a second (`board/probe.rs`). When a quorum was out of reach and then answers twice in time, the timeout starts afresh, in the current view too.
Large blocks on thin links can look like that. So until a block comes in time, each fresh start needs a timeout twice as long as the last one gave up. A leader who does not answer while a quorum does gets no stretched timeout.

A block now only names a deal that gossip has spread, and the pause before a deal is sent again doubles up to 8 s.

**Tests.** `entries_are_final_within_ten_seconds_of_a_bad_spell_with_three_nodes_down`, `a_spell_of_cuts_or_delay_is_over_within_ten_seconds_whatever_three_leaders_then_do`,
`links_that_seem_to_recover_again_and_again_do_not_keep_the_timeout_short`, and `core/tests/deals.rs`.

**The cost.** Two more kinds of message between nodes. A board on thin links may have to grow its timeout again after a pause between large blocks. A lost deal is repeated up to 8 s later.

**Slow disks.** At first a timeout that slow disks had stretched, with quick links, still shrank only by a fifth for each block. After two minutes in which each vote waited 5 s for a disk, three liars who wasted their views
held entries up for 11.5 s, where P7 allows 10 s. The fix of [bug 135](bug-135-slow-after-hung-disks.md) makes the answer to a ping depend on the disks, and that wait is now 4.9 s
(`a_spell_of_slow_disks_is_over_within_ten_seconds_with_three_wasteful_leaders`). The simulation's slow disks now hold up the probe's sync as well as the votes.

A starved processor delays the answers and the probe's syncs too, so it should look like an outage. No test shows that, since the simulation has no processors.
