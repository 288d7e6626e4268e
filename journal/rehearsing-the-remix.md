# The remix under real processes, and in a second verifier

2027-01-05. In force. It tests what [remix](remix.md) decided.

## Losing a blob on purpose

A blob has four holders, so a test must leave one with three liars and a single honest server. `ration` does that. But a wiped holder simply fetches the
blob from the liars again, so from the same moment they also `withhold`, or are paused for good.

Ten minutes is too long for a test. A field of the manifest or a setting of `parmix` would let somebody shorten a wait that a promise rests on,
so only `parmix-liar` has one, and `rehearse --remix-after-ms` runs every node as that program, with no lies.

| three liars, and the holder's disk is lost | they go on voting | they fall silent, and its journal is lost too |
|---|---|---|
| mid-mix | verified | verified |
| in decryption | verified | verified |
| after the result | verified | verified |

Those six are tests, of 30 to 45 s each on three cores of a crowded host. Nine more rounds were played once by hand, with 100 ballots and a wait of 3 s: the holder gone
for good (twice), `strict_secrecy`, a loss once the answers were out, an old disk, mirrors running at the loss, every honest node killed twice after it,
liars who also tell four other lies, and liars who stay connected and say nothing. Each had one remix, and passed both verifiers and the checker.
No round has yet been played through the full ten minutes; `checker/play remix` does that.

Three tests demand that no remix comes: liars who ration blobs and call them lost; a liar, a lost disk and a cut; and four holders away while the board has
no quorum. The first and the last fail, as they should, if servers do not fetch a named blob and count time without a quorum.

## What the judges had wrong

- "No server begins a shuffle that it has seen accepted" is false of a wiped server whose fellow holders withhold. It is now excused, with more than T faulty servers only.
- The nodes can go on to a remix after the auditor has a valid record. What they then see is no longer held against that record.
- A node's last status can be of a process that has since lost its disk, so the wait for mirrors takes only fresh ones.

**A wrong guess.** We expected a lost blob to hold up the result. In one round it held up nothing: the auditor had fetched each blob before the loss, and
the tallies needed none of them. Only mirrors would have needed a remix, ten minutes after the rehearsal had ended.

## The second verifier

It learnt the remix from the specification alone, and agreed with the first on the whole corpus and on nine new tests of hand-made boards, with no change to the
specification. One rule is easy to miss: a remix of the comments leaves the answers published alone, but does not publish them, so its block ends no answers' record.
