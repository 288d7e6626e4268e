# A long roll on a node

2027-01-08. In force.

A roll of 52 million is 1.66 GB. The smallest server has 2 GiB, 100 Mbit/s and 12 GB of disk, and must be ready 10 s after a restart.
The roll was already received into a file and read a page at a time, so memory was never the trouble. Reading the code showed three others.

## Every start hashed the whole roll

That gave the checksums against which each page is checked. From a cold disk at 150 MB/s it would take 11 s.

| option | why or why not |
|---|---|
| Hash it in the background, and serve meanwhile | A damaged page would refuse a member, or admit a forgery, before the hash had reached it |
| Keep BLAKE3's tree beside the roll | It proves each page against the register itself, but takes 13 MB for pages of 4 KiB, and a slower hash for each ballot. Whoever can forge the checksums can also read the node's key. |
| **Keep the checksums in `roll.sums`** | 3.3 MB. It is sealed with the roll's length, inode and time, so a roll that was replaced is hashed again. A page that fails removes the file. |

A restart beside a roll of 77 MB read 78.5 MB, and now reads 2.0. With 52 million members and 40 ballots it reads 5.1 MB, in 0.39 s with a warm cache, and no node had needed more than 97 MiB.
The first start after the roll arrives still hashes it once, which is before any ballot.

The price: rot that happens while a node is down is found at the first read of that page, and not at the start. The node then stops and fetches the roll, as it does for rot while it runs.
Until then it may pass the bad copy to a peer, which refuses it and asks the next.

## A node fetched up to T + 1 copies at once

Every peer offers the roll, and the node took it from as many as it had permits for, so that slow liars could not hold it up. At full size that is four copies:
6.7 GB of disk, and nine minutes of the link in place of 2.2.

Now peers take turns (`crates/server/src/exchange/turns.rs`). A further one is asked only while the others bring less than 33 Mbit/s together, and all stop once one has delivered.
On a link of 100 Mbit/s, a node got a roll of 76.8 MB back in 6.3 s, with 77.0 MB on the link.

The turn is taken before the request is sent. The first design queued the open responses. But a connection that waits for minutes is closed, so honest peers would have gone to the back of the
queue each time, while a liar kept its own connection alive.

A liar can still send a whole wrong roll briskly, since the register has only the hash of the whole. That costs up to seven minutes for each of three liars, and then an honest peer has its turn.
Pieces that prove themselves would end that. They were not built here: a roll travels days before the vote, or to a node that has lost its disk.

The organiser's upload does not wait for a turn. It asks every 5 s whether the node has the roll by now, and stops if so.

## A kill left a copy behind

The roll is checked in a named draft. A node that was killed then kept 1.66 GB until the register was removed, and so did one that had set a damaged roll aside. Both now go with the next roll that arrives.
