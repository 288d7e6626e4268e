# Bug 136: a restart owes a clock's jump a second time

2027-01-06. In force. Open.

**How it showed.** All clocks jumped 5 s, and the cutoff moved by a minute. The servers then restarted, three at a time, and it moved by another. A tester of the fix of [bug 56](bug-56-forged-time.md) found it.

**The cause.** A node keeps its jump across a restart, but not the cutoff that it owed for it. So it takes the jump for a new one.

**State.** Not attempted yet. The owed cutoff should be saved with the node's consents. No ballot is lost, and `auto_extend` bounds it.

**Test.** `known_issue_136_a_jump_is_not_owed_again_after_a_restart` in `crates/core/tests/drain/outages.rs` is expected to fail.
