# Bug 81: two names that timed out stopped nine healthy servers

2027-01-06. In force. Fixed.

A tester of the operator's tools took both witnesses down together with their name servers. After 15 s the servers gave no more receipts, and there was no result.

**Cause.** Each dial looked its name up on one of the board's sixteen blocking threads, which its disk needs too. A dial gave up after 2 s, and its look-up held the thread for 20.

**Fix.** `board/names.rs` has one look-up at a time for each name in the whole process, on a thread of its own. The boards, the blobs and the news all use it. A failing name is logged.
A command waits at most a second for such a look-up when it ends.

**Tests.** `a_node_votes_although_look_ups_outlast_a_dial_and_a_dark_name_holds_one_thread`, and `names_that_never_resolve_hold_one_thread_each_and_hold_up_no_other`, which replaces the like test for blobs.
Run again, the first case counted 17 of 17 ballots, and each cast after the fault had its receipt within 0.2 s.

**Cost.** One thread for each name that is being looked up.
