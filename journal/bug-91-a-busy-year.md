# Bug 91: a restored node refuses every new round

2027-01-06. In force. Open.

**How it showed.** After 256 proposals in a year, it answers that too many wait for its approval. Found by a tester of the operator's tools.

**Cause.** It hears of them all again, and counts those that are over against its limit.

**State.** Not attempted yet. Proposals that are over should not keep out one that is not.

**Test.** `known_issue_91_a_restored_node_takes_a_new_round_after_a_busy_year` in `server/folder/tests/organiser.rs` is expected to fail.
