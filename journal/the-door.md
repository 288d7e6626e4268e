# The door: letting real members in, past capacity and under floods

2027-01-05. In force. It replaces what [bad-disks-and-floods](bad-disks-and-floods.md) says of connections, the check together of single submissions in
[intake-for-less](intake-for-less.md), and "metrics are on the public port" in [public-port](public-port.md).
[the-end-of-a-backlog](the-end-of-a-backlog.md) and [floods-among-members](floods-among-members.md) replace its numbers for resets and for debtors.
[rationing-by-credential](rationing-by-credential.md) replaces what happens to a debtor behind a proxy, and in the closing period.

**The problem.** Browsers stopped version 2 at 500 members a second, with a third of the cores idle: a full table of connections evicted each newcomer. Past its
capacity it counted a third of that capacity and did not recover, and 350 addresses with no credential cost 88% of the last minute's ballots.

The figures here are from six cores of a crowded 32-core host, one run each, in the `dev` profile unless they say otherwise. They chose between designs, and vary by a
fifth from run to run. [The benchmarks](../docs/benchmarks.md) have the figures of an idle host. [The raw lines](../bench/results/door.csv) are kept.

## Who is served first

| option | why not, or why |
|---|---|
| A rate for each address | At the peak, an address that a mobile network shares makes about as many connections as each of a thousand attacking ones: 4 to 10 a second at each server. |
| A puzzle in the page | It comes after the handshake, which is the cost. |
| An account for each address (chosen) | Work is charged, a new ballot pays, and the balance halves in 30 s. Only a credential can make a new ballot, and a replay earns nothing. |

Only the last was built. Three rules came from thinking its failures through. Shed connections are not charged, or retries would sink a shared address just when it is
overloaded. A ballot clears all debt, since a shared address's members all look before any votes. Reading is free, or those who watch the turnout would shut out their neighbours.
Debtors together get 400 connections a second even on an idle port, which is what leaves the board and the mix their CPU.

At `592cab2`, with the nodes, the browsers and the flood all on those six cores, 500 members a second lost no timely ballot under `flood:handshakes` or `flood:all`, and p99 was 387 and 675 ms.
The ports still used 1.5 to 1.8 cores, against about 0.6 with no flood: resetting has no budget, and grows with the flood.

The wait is measured without a timer on the threads. A handshake needs a turn, which comes back when the runtime next polls sockets, and it does that when it has nothing older to do.

## Shedding was not cheap

Our wrong guess was that a reset costs next to nothing. With eight accepted for each turn, a burst at 1,800 a second on ports that could take 900 went well for six seconds, and then:

| ballots counted in each 10 s from the burst's start | | | | | |
|---|---|---|---|---|---|
| reset what cannot be served | 1,196 | 463 | 218 | 570 | 1,154 |
| a short backlog, and three accepted for each handshake (`c586da7`) | about 1,500 | about 1,450 | drained | | |

`perf` showed half the core in accepting and closing: some 35 µs a connection with cold caches, against 450 for serving one. Chromium answers a reset by connecting
once more, and a turn that went to a caller who had not yet spoken let in eight more. Now the door shortens the kernel's backlog to 128 in an overload, so that most callers'
first packet is dropped. At first the backlog grew again whenever the queue ran empty for a moment, and filled at once; it now stays short for 5 s.

**What is left.** Silence has a cost of its own. A browser goes on connecting for 30 s after its page has given up, and we then make a handshake that carries nothing. We slowed
the ports to a capacity of about 150 a second, and offered 2,000 for 20 s. They counted 200 a second in the burst, and 85 in the worst 10 s after it, when those
abandoned connections came in. Keeping each look-up's connection while overloaded raised the first figure to about 330, and left the second as it was. So the mean is above
capacity, and **the worst ten seconds are at about half of it**. A run at 6,000 a second on the full core was void, since the browsers lagged.

## The alternatives

`cfb1a8e` has them all behind `PARMIX_PORT_TRY`. `bench/intake.py one-core:500`:

| | connections a member | the ports' share of their core | a node's peak memory, MiB | p99, ms |
|---|---|---|---|---|
| as built | 2.33 | 0.60 | 163 | 524 |
| keep every connection | 1.31 | 0.59 | 236 | 339 |
| HTTP/2 | 9.8 | 0.83, and overloaded | 180 | 1,056 ballots lost |
| the post-quantum key exchange | 2.28 | 0.71 | 164 | 251 |
| session tickets | 2.26 | 0.70 | 165 | 294 |
| a P-384 certificate | 2.29 | 0.70 | 163 | 288 |

The host's other load changed between these runs, so a tenth of a core is barely outside the noise, and the collapse with HTTP/2 may owe something to it.

- **Keeping** saves a handshake only for a member who casts within a minute of opening the link. Here all did, in 10 s. Real members take minutes, and at 4,000 a second
  the table turns over in 15 s, so it would hold the most memory when it helps least. We close, but for the review's connection, and keep all only in an overload, when the table is nearly empty.
- **HTTP/2** has nothing to multiplex on a connection of one or two requests, and would need limits on streams and resets besides.
- **Our own certificates were the dear kind.** `rcgen` makes P-384 keys by default, so the ACME library did. Its signatures were the top lines of the first profile. Nodes now order P-256.
- **No tickets, and no post-quantum exchange.** Resuming saves only the signature. A recorded handshake, broken years later, would show which member used which address, but no vote.
- **Single submissions are checked alone.** A server sees two in 4 ms at eight times the peak, and a check together pays from eight. So the batch, which one forgery spoiled, is gone.

## Found by reading, before any flood showed it

Readers shared the members' table. A connection could not be evicted while it yielded its thread, which is where a reader that never pauses nearly always is; and an evicted reader is closed
by threads of low priority, which the door then waited for. Readers now have a table of their own. A test with real processes did not fail without that change, so the test is of the tables.

## The uplink

We had bounded the public page and the old blocks, each by its route, and left out the status, the manifest, the newest blocks and the API's description. One connection drew
380 Mbit/s of the last. A list of routes would miss the next one too, so while a round is open every answer to a stranger's reading now shares one rate, in pieces of 16 KiB.
The price is that a flood of reads slows an auditor until the seal, and the auditors of an earlier round get 32 Mbit/s from each node while a later one is open.

## Running out of files

The engine stopped at the first journal section that it could not open, and a journal that could not be listed would have been discarded as corrupt. Opens now wait for a descriptor, and say why.

## Not done

- A caller that sends one byte has had its turn, and can finish its hello when it likes. A table's worth at once stalls intake for about a second, and takes 16 s of the debtors' budget to set up.
- A filter in the kernel could drop debtors' first packets. Without it, a flood faster than one thread can reset fills the backlog. Status then says so.

## A proxy's line

On a crowded host, a test of a flood behind a named proxy twice had the member's connection reset. The proxy stood in an ordinary line, which drops whoever has waited 250 ms in an overload.
That drop is blind, since only the request says who is behind a connection. A named proxy now has a line of its own, served in order, which loses a caller only for lack of room.
An independent reading found that it then starved direct callers who had retried, so the two lines take turns. Status reports a proxy's line only when it overflows, and not while it is merely slow.
