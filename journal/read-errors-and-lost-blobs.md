# A failed read deletes nothing, and a lost blob costs no vote

2027-01-05. In force. It replaces the rule of [board-rejoin-guard](board-rejoin-guard.md) that a node mends its blobs before it votes.

## A read error

**The problem.** The blob store treated every failed read as damage, and deleted the file. An `open` that failed for 11 ms destroyed
the only honest copy of a liar's shuffle, and the record never verified. Anyone can cause the read, by asking for the blob.

| option | verdict |
|---|---|
| Keep the file, and go on counting the blob as held | A bad sector would never be mended, and the job that needs the blob would start again without end. |
| Stop the node, as after a failed write | A stranger who uses up its open files could stop it. |
| Keep the file, stop counting it, ask peers, and read it again each second | Chosen. Whichever succeeds first ends the matter, and a fetched copy replaces the file only once its hash is right. |

A wrong hash moves the file to `data/damaged`. The fault may have been in memory, and one flipped bit can be found by trying each.

**The same mistake elsewhere.** We read every place where a node deletes or overwrites something, and made single reads fail under real processes.

| where | what a failed read did | now |
|---|---|---|
| the vote journal, at a start | It was discarded as corrupt. Our list of I/O errors had the library's failed writes, and not its failed reads. | The round stops, and starts again. |
| an unused one-time key | It was destroyed as damaged, although the organiser may have chosen it. | The key stays. |
| a stored proposal | It was left out when a new one was checked for keys that are taken. | The new one is refused for now. |
| the mark of approval, in `restore` | The journal was removed as an old disk's. | `restore` fails. |

The first two have a test; the last two were found by reading. The block log and the journal's mark were right already.

One more loss needed no error. The store knew a blob by its hash and length, so a truncated file and the whole copy that replaced it were
two blobs with one path. Tidying up after the result deleted the first, and with it the second. The store is now keyed by hash alone.

## A lost blob

**The problem.** Three nodes died and three lost their data once the answers were out. Those three would not vote until they held
all that they had signed for, and one batch's blobs were only on the dead. Eight live nodes made no block, and `parmix status` did not say why.

The silence was meant to keep a restored node from counting as healthy while the record had too few copies. But no vote rests on a blob: a voter
checks signatures and the state machine. So the silence protected nothing, and a remix needs the board just when blobs are lost. The node now votes
as soon as it has the blocks, fetches what it lost behind the downloads that the round waits for, and is not *ready* until it has it all.
The simulation's check moved with the rule, from "votes only with" to "is ready only with".

`parmix status` shows one node's view, the (T+1)th furthest, so it would have missed the loss again. It now adds what any node says that it has lost.

**A wrong guess.** We expected a server that was restored without its secret to be running the round. With only `identity.backup` it hears
of the open round as a mere proposal, runs nothing, and so had nothing to be unready about. The host's `/readyz` now covers that too.

## A full disk

A node already stopped with the folder, the cause and what to do, for blocks, votes, shuffles and blobs, and the mirror's path proved to be the same.
`parmix fetch` gave only "No space left on device (os error 28)" for a temporary file. It now says what to do.
