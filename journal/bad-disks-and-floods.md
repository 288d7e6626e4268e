# Bad disks, floods and overload

2027-01-04. In force, but [the-door](the-door.md) replaces what it says of connections.

The tests are in `crates/lab/tests/rehearsals/attacks`. They were written against a server that was believed to handle all of
this already, and five of the first nine failed.

## How the tests work

- **No timings.** The round opens an hour ahead and closes an hour later, and a test moves the nodes' clocks.
- **Disk faults** come from a small preloaded library, which harms one chosen write, once. `RLIMIT_FSIZE` cannot fail a sync
  or pick a file. Only once, so that a node which tried again would find a healthy disk and be caught.
- **The witness is down** while disks fail. Otherwise the round leaves the victim behind and ends, and later faults hit
  nothing. It also means that any receipt for a block whose write failed is false.
- **Floods are small**, because the nodes may open only 1024 files. That was meant as a convenience, and found the worst bug.

## What broke

| found | fix |
|---|---|
| **Idle connections killed a node.** The ports allowed 8192 and 2048 whatever the limit on open files, and the vote journal could then not open its next file. Two tests ended so. | The public port gets at most a third of the limit and the blob port a tenth. Accepting waits for evicted connections to close. |
| **A sync that failed at start made a node delete its vote journal.** Reading the journal also syncs it, and any error counted as corruption. The node stayed safe, but silent until every peer was back. Two faults in a row found it by chance; it has its own test now. | An error of the disk stops the node and leaves the journal. |
| Eight addresses that never read their answers held all 64 turns for downloads, with no time limit. Turns for submissions were not shared out at all. | The last quarter of any turns is for addresses that hold next to none. A write that stalls for a minute ends its connection. |
| A node went on sending a damaged blob to its peers. They asked elsewhere, so it never learned. | A blob is hashed as it is sent. |
| A failed write of a blob or of the shuffle journal did not say which disk. | It names the folder. |
| The lock on a folder could outlive its holder, in a child that another thread was starting. | It is released explicitly. |

Two more were found by reading, and no test shows them. A peer could have any number of forged submissions checked, on the
threads that check blocks; now the first forgery ends its message and costs the peer a second's hearing. And searches of the
comments could wait in any number, each holding a connection that cannot be evicted; now they take a turn.

What held from the start: no receipt after any failed write, no second shuffle, and endless, dripping and false blobs.

**A fault that was too harsh.** The first "failed sync" wrote zeros over the second half of the write. It then left a node
without a vote that a peer held, as it would if the journal writes its last page again in place. The node noticed, and
waited to hear from all four peers, one of which the test had killed for good. That is the rejoin guard working. A failed sync now
only loses the new bytes, and a node must recover from it with the witness down. The harsher fault stays as well, and the witness
returns after it.

Checked independently: the test was wrong. A lost journal with the witness down is two faults on a board that tolerates one,
and the node must then wait. But the harsher fault on the vote journal had been kept only in the mix, where no receipt is at
stake. It now strikes during intake too, and the witness returns after it.

## Overload

A rehearsal at 5,000 submissions a second, on a host with a load of 200, had ended with 60% `unknown`. The guess was that
clients' hedging multiplied the servers' work until nothing got through. These are single runs of eleven nodes, on one
32-core host with a load of 160 to 340, so only large differences mean anything. "After" has the fixes above and those
below, and `PARMIX_SIMD=off`, since "before" had no lanes.

| offered | pinned | | inputs a second | nodes' CPU an input | unknown | the last request was sent |
|---|---|---|---|---|---|---|
| 500/s for 24 s | the nodes, to 1 core | before | 312 | 3.2 ms | 0 | 2.4 s late |
| | | after | 287 | 3.5 ms | 0 | 0.6 s late |
| 3,000/s for 15 s | nodes and clients, to 8 cores | before | 1,036 | 2.3 ms | 4% | 6 s late |
| | | after | 916 | 2.9 ms | 21% | 7 s late |
| 3,000/s for 15 s | the nodes, to 6 cores | before | 619 | 3.0 ms | 55% | 12 s late |
| | | after | 640 | 2.7 ms | 64% | 13 s late |

**The guess was wrong.** The servers' goodput follows the CPU that they get, at a cost that hardly moves. They gave only 1.3 to
1.5 receipts for each input, since a hedged copy is known by then and is not checked again. In the first pair, where the clients
kept up, every request had an answer. `unknown` came only where the one process that plays all clients was itself starved, and
sent late. Nearly all of those were ballots that missed the cutoff and wanted a refusal, which takes T + 1 signatures and
up to nine requests.

Three changes were made for that guess, and **none shows a gain above**:

- A client checks its own proof once, and not at each refusal.
- A server looks again, after queueing for a core, whether a peer has passed the submission on meanwhile.
- Once T + 1 servers are busy, a client pauses before each request. By its arithmetic that is 30 to 60 requests a minute
  where there were some 290. No server said "busy" in these runs, since the driver opens too few connections to fill one.

That held for those runs only. [Later ones](overload.md) showed goodput falling, and the queue for a core is gone.

**Left open.** A server takes up to 6,144 submissions at once however slow it is, so an overloaded one queues (p99 of 15 s in
the first pair) long before it says "busy". And a late ballot is checked in full by every server that is asked, while the mix
needs the cores.

**Admission by delay was tried, and not kept.** A submission that had had no core for 2 s was told "busy". So that a flood could not use
up a member's 2 s, addresses with many requests in hand shared one place in the queue. Four pairs of runs offered 12,000 ballots in 12 s,
with nodes and clients pinned to 2 cores of a host with a load of 110 to 170:

| | inputs | p99 of receipts, s |
|---|---|---|
| queueing | 8,004, 10,945, 4,737, 7,651 | 8.7, 3.8, 21.9, 14.1 |
| "busy" after 2 s | 7,349, 9,125, 4,789, 4,699 | 19.6, 16.6, 11.1, 23.3 |

The noise is large, and all clients had one address, but three pairs of four were worse. A likely reason: "busy" adds no capacity when all
servers are overloaded, and the ballot loses its place and comes back later. When only one is, its clients ask another after 2 s anyway.

## Fuzzing

Gossip and request bodies had no target, and now have `gossip`. Short runs of lightly optimised builds with no sanitizer found
nothing: 2,166 inputs for `gossip`, 38,837 for `protocol_decoders` and 446,314 for `chain`. That is a smoke test. `gossip` is slow
because it builds two ledgers for each input.

## A hiccup near capacity

Intake collapsed three times at about 10,000 a second on hosts that were short of processors. We suspected the new cap on blocking threads, so we
provoked it in the builds before and after: eleven nodes and the clients on one 8-core machine, a window of 60 s, and every node paused for
6 s. Each run had a machine of its own, and the pairs shared a seed.

| ballots | | `2ed7b14` | `6845616` |
|---|---|---|---|
| 110,000 | p99 of receipts, s | 9.5, 9.1, 7.6 | 8.1, 7.9, 6.9 |
| 170,000 | p99 of receipts, s | 23.0, 27.6, 16.5 | 20.6, 7.9, 10.1 |
| | requests refused or unanswered; about 2,500 should be | 40,908, 53,388, 26,450 | 36,381, 2,480, 2,549 |

So the cap does not seem to be to blame, though we kept no history of those three. Both builds recover at 1,800 a second, and at 2,800 the backlog may never clear. The causes
were found later: see [overload](overload.md).

## The last line

A node whose disk fails must end its log with what to do. Once, in the tests, a library's thread that was winding down logged "mailbox
closed" after that. The test was right, since an operator reads the last line. The process now keeps the lock on standard error from
its last message until it exits.
