# A review of successors, shares and mirrors

2027-01-08. In force.

We ran the commands against real nodes, nginx and lying mirrors, all on one crowded host.

## Changing the bodies

These held: adding, dropping and replacing a body; a larger T; two changes in a row; a meeting on the successor; a correction; two rival successors; two issuers; `mail`, `forget` and `finish`; every new node killed just after the approvals; newcomers restored before the start and in mid-vote.
No revoked code came back, and a vote that was held could not be proposed again in the next federation.

These broke:

- [The roll could pass to a board that cannot start.](bugs/bug-500-a-roll-passed-to-a-board-that-cannot-start.md)
- The guide's way to call a change off got a 403 from every node that stays, since they had joined the new federation. The guide now has the steps that work.
- If the bodies then approved the change after all, the desk was locked out of an open vote. Calling off had deleted `successor.json`, and only a proposal that succeeds wrote it. `propose` now notes where the roll is as soon as a board says so.
  The first fix asked only the old board, and its test failed because the leavers had stopped that board. So it asks the proposed successors too.
- A server that is restored after joining the new federation never gets the old register back. Its approval passes nothing on, while `propose` says that every body has approved. A leaver's `hand-over` made up the number. Only the guide is mended.

## Shares and mirrors

Three shares followed live rounds with an early seal, with liars and constituencies, and with `--answers`. The joined JSON of the whole record was that of one `verify`, byte for byte. Two shares followed an abort, and checked a record of 0.3.0.
`--join` believes any file that reports a flaw, even one of another round, since that file names no round.

With every node gone, nginx and one liar served 29 MiB. The liar flipped bits, cut answers short, dripped, stalled, never ended, ignored ranges, or falsified tiles and the tip. Every run verified within 4 s, and left the same record.
So did a download that was killed 40 times, and one that met a full disk at six sizes. With only a liar, `--follow` waits and gives no verdict.

By reading, a false `tip.json` could hold up the reader of a remixed record once the nodes are gone, since the lowest claim is believed. With a remix in decryption and 73 blocks it did not. We did not try a remix after the result.

## A chair's rules

Every unapproved majority, quorum and kind of election was refused. So was "more than 50%" where "more than half" was approved, which is mended. No series can allow reserved seats, and a motion can be worded as an election. The guide now says both.

## Changed tests

Two of the downloader's tests were looser than the page's old ones, and the old bounds are back.

- The page asked each node six times at most in a minute's outage. The shared downloader began again after 0.1 s, and for the next block never paused longer than 0.7 s. The page has its old pauses again, from 2 s to 32 s.
- A file of 100 s with under 15% fetched twice, and one of 20 s over a pausing link, needed no change to the product. Our first version of the second failed, with 34.7 s against 34. It made the sources share one thin link, where the old test gave each its own pace.
  It now has the old conditions and the old limit. **That correction has had no independent reader.**

The other changes to the tests of the client, the audit, conformance, registers and the pages are as strict, or their subject is gone. So are those that registers made to the corpus, and those to the second verifier's tests as far as we read them.

Of [the tests that the merge broke](tests-that-the-merge-broke.md), three stay looser. The counts of a page's connections rose by one. Bug 48's case no longer stops nodes before the round has begun everywhere. The page that misses two votes no longer returns between a call and its opening.
We read `corrections.rs` and `reruns.rs` against the names of the old tests only. The checker's changes were read in part, and the simulation's model not at all.

## Not tried

A browser after a handover.
