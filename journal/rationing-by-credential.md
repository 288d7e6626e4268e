# Rationing by credential: floods from members' own addresses

2027-01-08. In force. [Bug 290](bugs/bug-290-slow-members-evicted-unnoticed.md) makes more evictions count. It replaces the verdict of [bug 55](bugs/bug-55-floods-from-shared-addresses.md), and the cause for an extension in [floods-among-members](floods-among-members.md).

**The problem.** A node rationed by address. All addresses in debt shared 1,733 handshakes a second, and behind a proxy 400 requests. A member at a flooded address was one of them. If that address had not yet brought
a ballot, the node dropped the member and reported nothing. The closing period makes that worse: the seal rests on servers' word that they turned nobody away.

A credential shows only after the handshake. So there are three parts: make enough handshakes, go by the credential once one is made, and know when there were not enough.

## What is built

1. **Behind a front, no request is refused for its address while a round is open.** A debtor's request waits in a line that moves whenever the threads have nothing else to do, and is then checked. The address
   only sets the order. Only a valid signature earns a wait for the board, and one credential has four of those. nginx keeps separate connections for members' requests, so that no ballot lands on the readers' slow threads.
2. **In the closing period no address has a budget.** Otherwise 1,800 hellos a second from one machine would have callers dropped, and so extend every vote.
3. **Any drop makes the server busy,** whatever the address's standing. So does a wait of 250 ms, an eviction in a connection's first second, and a run of accepts as long as the kernel's backlog: the kernel drops only
   when that is full. *Overloaded* keeps its threshold, since it looks back ten seconds, to before the budget ended. The drain's thresholds for the last 250 ms are gone.
4. **A node behind a front calls its own URL** ten times a second through the closing period. It used to ignore failures until one call had got through, which left it blind to a front that was flooded from the start.
   Now any failure counts. The price is that a node which cannot reach itself is never well, and its log says so from the start of the round.

## Measured

The timed case: 4,500 browsers in 45 s, three servers whose ports share one core, and 40 s of replayed hellos from the twenty addresses that a fifth of the members share. Everything, the flood too, ran on four cores
of a crowded host, in the `dev` profile, once each. Compilers of low priority shared those cores. The plain run with no front, and those with 1 or 2 workers, were made before the new seal was merged, with the cutoff already 10 s after the close. So these figures choose between designs, and are no benchmark.

| set-up | hellos a second, in all | cores of nginx | lost of 4,500 | receipts: p99, longest |
|---|---|---|---|---|
| 0.3.0 | 32,000 | | 62, counting those of the last seconds too | 24 s, 34 s |
| no front | 32,000 | | 0 | 27 s, 36 s |
| no front, the flood ends 5 s after the cutoff | | | 0, and the cutoff moved by 20 s | 33 s, 47 s |
| no front and no `auto_extend`, the flood outlasts the cutoff | | | **42** | 28 s, 43 s |
| nginx **on the ports' own core** | 2,900 | 0.9 | 0 | 5.5 s, 10 s |
| nginx on the other three cores, 1 worker a server | 6,900 | 1.9 | 0 | 1.16 s, 1.5 s |
| the same, 2 workers | 7,000 | 2.0 | 0 | 0.74 s, 1.1 s |
| the same, 4 workers (the two timed cases) | | | 0 and 0 | 1.10 s and 0.72 s, 1.4 s and 1.1 s |
| the same, once browsers had the new policy | | | 0 and 0 | 0.46 s and 0.60 s, 0.7 s and 0.9 s |
| 1 worker, and forgeries in place of hellos | 7,100 requests | 0.6 | 0 | 1.9 s, 2.2 s |

**Read the second column.** The lab's flood keeps 8,192 connections open, and sends the next hello when one is answered or reset. A node resets, so the flood runs faster. nginx queues, so the flood slows to nginx's pace, and members
wait in the same queue. A flood that does not wait would overflow it. So the front wins the timed cases with two cores that the ports never had, and against a flood that holds back. Even so, the bound of 1 s on receipts was missed in one run of those four.

To see the real limit, we sent one server hellos at a fixed rate from one address, with its port on one core:

| hellos a second | 3,000, before the close | 3,000 | 6,000 | 9,000 | 13,000 |
|---|---|---|---|---|---|
| answered within half a second | 60% | all | all | all | 97.5% |

**What remains.** In the closing period a node answers about 12,000 hellos a second for each core of its port, of which it has up to four. We measured one. nginx answers about 3,400 for each core, on as many machines as a body likes, and a node behind it checks
about 7,000 forgeries a second for each core. The link may fill first: 4,000 handshakes a second send 100 Mbit/s. A flood beyond these rates, at most of the servers, extends the vote. If it outlasts the allowance, it costs ballots.

A hall of 3,000 browsers behind one address voted in the last ten seconds, with no loss and no extension. Receipts took 0.45 s at p99 with no front, and 0.35 s with one. 2,000 hellos a second at each server moved no cutoff.

## Wrong guesses, and what was not built

- **We expected nginx to be the faster.** For each core it is 3.5 times slower than the node's own port. It is worth having because it takes all its cores at any time, and can be on other machines and links.
- **A front alone would not have done.** The node behind it still told a debtor's neighbours "busy" beyond 400 requests a second. We found that by reading, and did not measure it.
- **Drop the budget altogether,** and with it the spare thread. It would be less code, and end the long waits in the second row wherever the port has the cores. But a flood could then fill a thin uplink for the whole vote, and not only for ten seconds.
- **A token in the hello,** such as a host name for each credential. It would come before the handshake, but needs wildcard names and certificates, and shows the token to every resolver.
- **Count only drops from addresses that have brought a ballot.** A member who is alone at a flooded address has brought none.
