# Bug 460: under a hard limit of 2 GiB, intake slows and timely ballots miss the cutoff

2027-01-08. In force. Open.

## What happened

A round of [12 million ballots on a roll of 52 million](twelve-million.md) was sealed with 11,946,150 inputs. The ballots of 53,850 members, sent in the last 21 s before the close, were refused as closed.
That breaks promise 7. Every ballot with a receipt was counted, and no node had failed. All eleven were in control groups of 2 GiB, on processors without IFMA, with the nodes' code of `b15d20ae`.

The closing surge rose to 17,000 ballots a second. The board took about 9,200 a second from 40 s before the cutoff to its end, and every server logged that it was overloaded.
The workload had no `auto_extend_s`, so the cutoff could not move. A real round has 30 minutes, and should then have been extended. We did not try that.

## The likely cause

A control group counts the page cache. The roll is 1.66 GB, and after the early work a server holds about 1 GiB of its own. Districts in waves touch a sixteenth of the roll at a time, but the surge comes from all of it.

- In those 40 s each node read 0.6 to 2.5 GB from its disk, which is 1.6 to 6.7 kB a ballot.
- The 8-core servers used about four cores each, and the early work had ended 109 s before the cutoff.
- The same nodes had kept up with waves of 18,000 a second.
- Two rounds beside it, with the same workload and only three nodes so limited, counted every ballot. There the other eight make a quorum.

So we think that the look-ups of keys, one random read after another, set the pace. No profile has confirmed it.

## What to do

Read the keys of a block or a bundle together, so that the disk works on many at once. A test needs a roll store with slow reads. Until then, leave a node room to cache its roll, which is 32 bytes a member, and keep `auto_extend`.
The rate is that of a shortened window, and over three times the target for browsers. A slower disk would lower the limit.
