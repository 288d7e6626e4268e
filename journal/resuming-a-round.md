# Resuming a round from a checkpoint

2027-01-08. In force. It replaces "no checkpoint" and the indexes in files of [inputs-on-disk](inputs-on-disk.md).

## The problem

A start replayed every section of a running round: 11.5 s for 2.4 million ballots in 0.3.0, so about a minute for 12 million. The target is 10 s with a cold cache.

The two indexes were also sized by the roll: 624 MB for 52 million, behind a cache of 96 MiB on a small server. So most ballots read and rewrote two pages.
In the first run at full size, each small server wrote 480 MB for the first 220,000 ballots, and fell behind within 12 s.

## The state

| option | why not |
|---|---|
| serialize `Progress` | it holds keys, deals, offers and the credentials' maps. Each would need a second format, and a forgotten field would be a wrong state |
| replay only the blocks that hold more than ballots | a change to the roll shares its block with ballots, so those can be most of the board |
| **keep those blocks without their ballots** | chosen |

Ballots change three counts in `Progress`, and only a deadline reads them. So a *milestone* is a block's other entries, and the counts if it passed a deadline. A start sends
the milestones through the same rules as before. Withdrawals of candidates were added as a new kind of entry while this was written, and needed no code here.
A test resumes each honest record of the corpus before every block, and compares it with a state that never stopped.

The register's own chain had the trouble of the second option, so its sections have an unsynced copy. They are a chain of hashes, and the last is compared with the board's.

## The files

The earlier entry objected that a checkpoint's files must be read in full to be believed. That holds for pages that are rewritten, since a power cut leaves some newer than the checkpoint.
So now **a page is written once, when it is full.** The checkpoint has each page's checksum and the unfinished last page, and a page is checked when it is read. Damage then deletes the checkpoint, and costs one whole replay.

An index cannot be written that way, so both are in memory, and a start builds them from 12 bytes a ballot.

| two indexes of 12 million in 52 | memory | |
|---|---|---|
| the old files, wholly cached | 624 MB | by sizes |
| two hash tables | 300 MB, and 600 from 14.7 million on | by sizes; intake would wait while they double |
| **a list of cache lines for each 64 slots** | 220 MB | built |

With 12 million inputs of 52 million, `store_costs` took 5.0 µs an input for all its look-ups and 0.6 µs for adding it, on a crowded host. **Resuming took 1.9 s of one core.** It reads 144 MB, which were cached; a checkpoint has 4 MB.
On separate machines, after a power cut of all eleven at 2.7 million inputs, nodes were ready in 1.8 to 3.1 s.

A checkpoint is written by a thread of its own, at gaps that double up to 131,072 ballots. It is taken *before* a section, which a start then applies in the ordinary way.
So `core` has no way of its own to start in mid-round. A finished round is loaded from the same checkpoint, where each load used to replay it into new files.

## What it costs

- Memory follows the turnout again, by 13 bytes a ballot and one a member. At 52 million ballots the indexes would take 730 MB.
- A start no longer finds damage in old blocks or rows. Whoever reads them first does, which may be the mix.
- Each checkpoint takes eight syncs, off the path of any receipt. A new release ignores the last one's checkpoint.
