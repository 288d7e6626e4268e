# Bug 460: under a hard limit of 2 GiB, intake slows and timely ballots miss the cutoff

2027-01-08. In force. Fixed.

## What happened

A round of [12 million ballots on a roll of 52 million](../twelve-million.md) was sealed with 11,946,150 inputs. The ballots of 53,850 members, sent in the last 21 s before the close, were refused as closed.
That breaks promise 7. Every ballot with a receipt was counted, and no node had failed. All eleven were in control groups of 2 GiB, on processors without IFMA, with the nodes' code of `b15d20ae`.

The closing surge rose to 17,000 ballots a second. The board took about 9,200 a second from 40 s before the cutoff to its end, and every server logged that it was overloaded.
The workload had no `auto_extend_s`, so the cutoff could not move. A real round has 30 minutes, and should then have been extended.

## The cause

A control group counts the page cache. The roll is 1.66 GB, and after the early work a server holds about 1 GiB of its own. Districts in waves touch a sixteenth of the roll at a time, but the surge comes from all of it.
In those 40 s each node read 1.6 to 6.7 kB a ballot from its disk. The same nodes had kept up with waves of 18,000 a second, and two rounds with only three nodes so limited counted every ballot.

Eight ballots in nine reach a node as relays. One task checks those, and it read up to 512 keys one after another before it used a second thread. A script made such reads on a virtual disk, with three pages in ten cached (two runs each):

| | keys a second | CPU a key, µs | bytes read a key |
|---|---|---|---|
| one after another | 14,200, 16,500 | 27, 33 | 3,360, 3,500 |
| the same, with `POSIX_FADV_RANDOM` | 15,200, 16,300 | 29, 32 | 2,650, 2,680 |
| **`POSIX_FADV_WILLNEED` for 40, and then the reads** | 73,900, 108,500 | 6, 10 | 2,630, 2,650 |
| the same for 1,000 | 99,300, 101,200 | 8, 9 | 2,630, 2,650 |

At 65 µs a key, a check of about 45 µs makes the 9,200 a second that we saw. That is another machine, so it is a match of sizes, and no profile of the failing round.

- **Read-ahead** adds 30% to the bytes, and turning it off gains no speed. A page that was asked for starts none.
- **Smaller pages** would save nothing, since the cache works in 4 KiB.
- **No key is read twice** on its way to the board: what is pooled is not checked again.
- **We had missed the node's own verifier.** It begins when the early work ends, here 109 s before the cutoff, and reads the board, the inputs and their keys again. With no member voting, a large server read 36 MB a second.
  So the four busy cores were mostly its, and it probably kept pushing the roll out of the cache.

## The fix

The ledger asks for all the keys of a bundle, a batch of relays or a block before it reads the first. That is one system call a key, with no new thread or cache.

The verifier does not do so. It would put 512 reads a core in the disk's queue, ahead of the members'. We considered pausing it in a surge, and left that out: it now has one read a core in the queue, against intake's hundreds.
A disk with a cap on its reads still limits intake to about that many ballots a second.

`a_bundle_a_relay_or_a_block_waits_for_the_disk_once_and_no_key_is_read_again` counts the waits for a modelled disk.
`a_board_that_is_slower_than_the_members_extends_until_it_has_every_timely_ballot` shows that such a backlog extends the vote, even if no port reports an overload and three liars give their word.

## The fault and the fix, on one host

The round of 12 million has not been played again. [A shorter one](../three-runs-on-separate-machines.md) lost nothing even before the fix. This smaller one shows both.
Three servers and two witnesses shared six cores with IFMA, and a disk that takes 90 µs for a read. Each node had a control group of 320 MiB, and a roll of 488 MiB. 16,000 ballots a second came for 30 s. Each row is one run.

    parmix-lab workload w -n 480000 --members 16000000 --servers 3 --tolerate 1 --lists 12 --comment-bytes 0 --steady --tidy \
        --window-s 30 --closing-s 5 --early-seal-s 0 --last-ms 0 --seed 460 --batches 48

| | the roll | timely ballots lost | receipts at p99 |
|---|---|---|---|
| without the fix | in the cache | 0 | 0.28 s |
| without the fix | on the disk | **150,103** | 14.5 s |
| with the fix | on the disk | **0** | 0.39 s |
| without the fix, and with the default closing period and `auto_extend` | on the disk | 0, and the cutoff moved by 20 s | 12.2 s |

Both sides ran one release build. For "without", a seccomp filter made `POSIX_FADV_WILLNEED` do nothing. With the fix, the largest server held 202 MiB, so memory for the roll is not needed, and `preflight` asks for none.

**Two false starts.** Our first pair lost ballots with the fix and without, since compilers had half of the cores. The second lost none either way: a cached page is charged to the group that wrote it, so the lab's own
group held every roll, whatever the nodes' limits. Each node's roll must be synced and dropped from the cache before it starts. That may also be why the shorter round lost nothing.
