# Bug 218: three faults that a later commonware mends

2027-01-08. In force. Guarded against, with no upgrade. Open.

The registry's newest release is 2026.10.0, which we have. We could not read the three changes (#5660, #5722, #5846), only a line about each. So we read the code that we run for faults of each kind, and guarded against the kind.
Upgrade when a release comes. The tests here should then still pass.

We use the library's storage only for the engine's journal of votes, with one file for each view. Blocks are in our own store, and are fetched by our own code.

## Torn writes that revive journal bytes

A page has two checksum slots, and a write to a partial page replaces the one that is not durable. After a torn write, `Recovery::open` falls back to the durable slot, and leaves the other slot and its bytes in place.
A second torn write can complete them. The journal then holds an append from two runs ago.

That can happen to us, and is harmless. A vote is sent only after its sync, so the revived vote was never sent. A vote of the second run in the same view goes to the same page, and if its sync had ended it would have overwritten that slot.
So a revived vote never stands in the place of one that was sent, and the node goes on as if it had crashed just after the first sync. Votes in other views cannot contradict it. Where recovery cuts off whole pages, it syncs the cut before any append.

`two_torn_writes_can_revive_a_vote_that_was_never_sent_but_never_displace_one_that_was` tries every subset of the changed bytes, for both writes, on the library's own writer. Three of them revived the first write. It covers one page.

## A hidden writeback error

The kernel reports a failed writeback once. The library remembers a failed sync, but we found three ways by which an error could pass it or us.

| way | guard, in `engine/section.rs` |
|---|---|
| A plain write that fails does not mark the file, so a later sync may succeed. The engine stops at any error, so it should never ask. | After any failure, no sync of that file succeeds, and the unsynced end is cut off. |
| An uncached read uses `O_DIRECT` on a second descriptor, which starts a writeback, and on an error falls back in silence. | No read goes round the cache. Writes already did not. |
| Our own `start_sync` counted as a success before its outcome was known. | It is now a plain sync. |

An error that an earlier process saw is covered already: each start copies the journal into new files.

## A lost fetch

The engine fetches only certificates of views that it has missed. Its scan asks for each once, so a lost fetch is made good only by a later final block or a proposal that names it. No safety rests on a fetch: a node without the certificate does not vote.
With a node to spare, the next final block ends the matter. With none, the board needs that node's vote, and stops.

So this one can touch us. `a_node_that_the_board_needs_returns_though_its_engine_loses_every_fetch` loses every fetch of a node that has missed 40 views, on a bare quorum, and without the guard the board stops.
Nodes now keep up to 4,096 certificates above the last final block. Once as many views as there are nodes have passed without a final block, they send those round again to each peer that has work, eight views for each heartbeat.
That is slow, at 16 views a second, but it does not depend on how the fetch was lost, and a healthy board sends none of it.

**Still open on 2027-01-10.** Three faults of the consensus library are guarded against, and not mended. **No test shows it.** The guards have passing tests.
