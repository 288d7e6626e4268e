# One board for a register, and many rounds on it

2027-01-08. In force.

**The problem.** Each round had its own consensus engine, runtime and threads, and stayed in memory for as long as it was served. A round that only waited cost a node 35 MiB and 1.7% of a core (bug 214).
A meeting holds fifty votes in an afternoon, and a register lasts a year.

## A round sees a chain

A section has the form of a block. So a round's tasks and handlers got one handle, `Chain`, in place of the board, and were otherwise left alone. It maps a section's number to its block's height, and adds the anchor.
Copying each section into a log of the round's own would have needed no index, but stores and syncs every ballot twice. We did not build that.

The board's threads make a round's `Core` as they apply the block that approves it, since the next block may already have its first section. Its tasks start a moment later, on the register's runtime.

**The secret may come late.** M − T approvals begin a round, so the other operators usually approve after it has begun. A round used to start again when its secret came or went, and that would now restart the board in the middle
of another vote. So every live round has a mixer, its task waits for the secret, and until then its heartbeats say that it cannot work. A damaged secret likewise stops only that server's work in that round.

## Finished rounds

| design | memory | price |
|---|---|---|
| keep them | grows with every vote | none |
| write each answer to a static file | flat | a second implementation of every route, with look-ups of members and signed refusals among them |
| replay a round's chain when someone asks (chosen) | four rounds | the first reader waits for the replay |

Only the last was built. It also serves the rounds of 0.3.0, from their old blocks. A round stays for at least 1 s and 0.1 ms an input, so a stranger who asks for one after another causes bounded work, at the lowest priority.
A node notes its verdict and how many blobs it held. At first it noted only the verdict, and an old test showed that a node whose blobs were deleted then never fetched them again.

Fifty votes of 1,000 ballots, on four servers and a witness, gave this resident memory for one server. The host was crowded, with a load of 110 to 250 on 32 cores.

| at vote | 1 | 10 | 20 | 30 | 41 | 50 |
|---|---|---|---|---|---|---|
| MiB | 50 | 72 | 74 | 75 | 77 | 76 |

Every promise held in all fifty. With 3 s to vote and a closing period of 4 s, a vote was verified 0.4 s after its cutoff at the median, and 2.2 s at worst. Its key was ready 0.16 s after its call was final, at the median.

## Starting from a checkpoint

The block store writes the growth of its index into its own log every 8 MiB, in a sync that it makes anyway. The host notes the heights of each chain's sections whenever a round finishes.
So a start hashes the last 8 MiB of the log, and replays only the register's chain and the unfinished rounds.

The price is that damage to an old block shows when it is read, and no longer at the start. That read removes the store's bookmark, so the next start cuts the log there, and peers supply the rest.

## What a waiting register costs

One of eleven nodes, with an approved series and no round, on the same crowded host. The meter's step is 0.05% of a core.

| | memory | share of a core |
|---|---|---|
| first build, with only five nodes | 14.7 MiB | 0.23% |
| smaller bursts and mailboxes | 9.0 MiB | 0.43% |
| and one heartbeat in five, and a slower dialler | 9.0 MiB | 0.25% |
| and two timers fewer | 9.0 MiB | 0.28% |

The network library sets aside room for a whole burst from every peer on every channel, in and out. That was most of the memory. The target of 10 MiB is met, and that of 0.2% is not.
We guessed that our own timers were the rest, and removing two gained nothing. What is left is probably the ping on each link, once a second, which lets a node replace a dead connection within 5 s.

## A room behind one address

Each page keeps a request waiting at T + 1 servers, so each of nine holds 6,700 of 15,000 pages. The readers' table has 2,048 places, and an address may have four requests for a summary waiting.
So these requests wait among the members' connections, where they can be evicted, and one that has waited costs its address nothing.

After an opening the whole room asks for the manifest before any ballot has earned the address credit, and a debtor's connections are closed. So each page that was told of an opening or a result earns its address two connections' worth.
Only the board makes news, so nobody can earn that at will. A close earns nothing, since that credit could only serve a flood in the closing period. This follows from the limits and has a unit test. **It has not been measured with 15,000 pages.**

With 4,000 simulated browsers that hold no such request, and eleven nodes 40 ms apart, all on four shared cores, a vote was verified 2.6 and 2.8 s after its cutoff. Receipts took 1.9 and 2.3 s at p99. Those cores were far too few to judge the targets by.

## Two mistakes of the port

- A round saw only its own sections and the board's rests. A board that is busy with another chain shows neither, so the round would call it stalled. Each round is now told of the blocks that pass it by.
  That is by reasoning: on the crowded host our test passed without the change too, probably because slow views let heartbeats through.
- The rule for beginning a board again lost its five minutes of slack for a slow clock. No test noticed. We found it while rewriting section 2.7 of the specification.
