# Bug 06: two restarts in the drain let three liars seal out an accepted ballot

2027-01-06. Replaced by [closing-period](../closing-period.md). It was fixed in the drain, which is gone. [tests-of-the-closing-period](../tests-of-the-closing-period.md) names the tests that guard against it now.

**How it showed.** An honest server accepted a ballot, and a quorum held it in time. Two servers then restarted with whole disks, and the network let
only empty blocks through. After 46 blocks a seal without the ballot had eleven votes. A reviewer of what this journal admits made the case.

**The cause.** A node's grace does not run out while it holds a ballot that a quorum has listed. The ballot was on disk, but the lists were only in memory.

Reading the same code showed two more ways for a restart to forget that a ballot came in time:

- Saved ballots return to their queues only once the node has caught up. Until then a liar could take the place: with a late copy, a rival, or a full queue.
- If a late copy was checked and saved before the timely one, the file kept the later time.

**The fix.** The lists go into the file of undecided submissions, in `core/ledger/saving.rs`. Whole lists are kept, and not a mark on the ballot, because
they are also what lets a node that lost its disk vote for it. A saved ballot always gets its place back, and is saved again when it turns out to have come earlier.

**Tests.** Five in `core/tests/drain/seal.rs` failed before the fix and pass with it. The first is the case above,
`two_restarts_in_the_drain_seal_out_no_ballot_that_a_quorum_holds`. A sixth shows that a saved ballot which liars showed to few nodes does not block the seal.

**The cost.** In the drain a node also writes the lists that tell it something new. Their quotas bound what a liar can make it write. No vote waits for those writes,
so a crash can still forget the lists of its last moment. After a restart a queue may be over its quota until it has drained.
