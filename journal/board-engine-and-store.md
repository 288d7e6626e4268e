# The board: Simplex from a library, blocks in a file of our own

2027-01-04. In force.

**The problem.** The first design took all of commonware: Simplex to order digests, and its `marshal` to spread, store
and deliver blocks. The board must also store 800 MB of ballots once, replay them at every start, hold a node back from
voting until it has caught up, and turn a full or rotten disk into a clear error or a repair.

**Options.**

- *Marshal.* Rejected from its source; it was not built, so there is no timing to compare. It keeps separate archives of
  verified, notarized and certified blocks besides the final one, so a block is written more than once. It panics on storage
  errors, and does not deliver acknowledged blocks again, so replay would have been ours anyway.
- *Our own store*, chosen: one append-only file of checksummed records. A block is written once, before the node votes for
  it. A later record names it final and holds its proof. With fetching and delivery this is about 700 lines, written by
  hand because no library does exactly this. Voting, the vote journal and the encrypted links remain the library's.

**A block is synced before the notarize vote**, not only before the finalize vote. Otherwise three nodes could be the
only holders of a notarized block, vote to finalize it, and be wiped. On nine nodes the other six could then neither get the
block nor skip the view.

**A bad record cuts the file off there**, and peers supply the rest. A torn tail and rot in the middle look the same, and
a quorum holds every final block. Records that are intact but of another round are an error and are never cut.

**Measured** with `cargo run -p parmix-board --example board_bench`: all nodes in one process on one 32-core host, test
profile, entries of 330 bytes that cost nothing to check. Other work ran on the host; its load average is given.

| board | load | lone entry, p50 / p99 | under load, p50 / p99 | the same with 3 silent | idle, of a core |
|---|---|---|---|---|---|
| 11, 10,000/s | 6 | 27 / 74 ms | 33 / 49 ms | 34 / 84 and 69 / 127 ms | 1.7% |
| 11, 10,000/s | 66 | 46 / 85 ms | 72 / 165 ms | 61 / 324 and 119 / 339 ms | 1.3% |
| 11 held to 2 cores, 2,000/s | 160 | 37 / 65 ms | 57 / 109 ms | 62 / 115 and 136 / 244 ms | 0.9% |
| 11, 40 ms round trips, 5,000/s | 185 | 101 / 125 ms | 149 / 198 ms | 118 / 221 and 177 / 274 ms | 2.0% with proxies |
| 74, 2,000/s | 170 | 225 / 565 ms | 349 / 549 ms | 145 / 201 and 304 / 577 ms | 1.7% |

Lone entries are offered back to back, so they include the 20 ms between blocks. At load 130, four nodes took 2.4 million
entries at about 44,000/s into 802 MB each. One restarted on that in 3.9 s, and refetched all of it in 16 s.

A view costs each of 11 nodes about 7 ms of CPU. The profile is flat, and 55% of it is the kernel: wake-ups, syncs, and the
file that the engine makes for each view.

**The network had two surprises.** In a loop of restarts, the 19th took 3.4 s and not 0.3 s. The library refuses a peer's call
while its own call to that peer is under way or cooling down, but the caller briefly believes itself connected, and a request
sent then was waited for. A shorter cooldown and a shorter first wait hid this on loopback, but on long links would, by reasoning, make two
diallers refuse each other nearly always. Now only the earlier node of each pair dials, and a test connects nodes over 300 ms
round trips. Second, handshakes carry a time that the library checks to a few seconds. That check is off, since a wrong
clock must not cut a node off.

**What a peer can cost.** The library's queues count messages, of up to a megabyte each. So each large message holds part
of a byte budget for its peer and lane until the network drops it. Blocks that arrive wait undecoded, four a peer. Votes and
blocks pass gossip in the queue, though not in the kernel's socket buffer.

**Left as it is.**

- The leader sends its whole block to everyone. By arithmetic, 11 nodes on 100 Mbit/s links carry about 3,500 entries/s.
  [Compact blocks](intake-for-less.md) have since mended that.
- A heartbeat takes about 750 bytes, so an idle board grows by some 90 MB a day.
- A link that dies silently is given up after 5 s. With all links blackholed for 2, 8 and 9 s, the next entry was final 0.6,
  3.3 and 0.8 s after they healed.
