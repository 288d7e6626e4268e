# The slowest receipts, when three nodes fail or lie

2027-01-05. In force for the board's timeouts. [one-client-policy](one-client-policy.md) replaces the clients' timing, and [a-quiet-board](a-quiet-board.md) the urgent views.

*In force, except that [a timer that starts with the work](a-quiet-board.md) has replaced urgent views.*

**The problem.** With three servers paused or censoring, the slowest 1% of receipts took 2 to 4 s. Two waits added up. A client gave each
silent server 2 s. And the board gave each failed leader 1 s, or 1, 1.5 and 2.25 s for three in a row who kept voting, in every rotation.

## A board without leaders

Culnane and Schneider's peered bulletin board (CSF 2014) gives a receipt once more than two thirds of the peers have signed the item, and
agrees on the whole board only at the end of a period. No leader is on a receipt's path, so three failures cost nothing, and a receipt
takes about one round trip less than ours. We weighed it on paper and did not build it:

- **Signatures.** Each ballot needs a signature from each of 11 nodes, and each node checks those of the others: over a hundred operations a
  ballot. A block shares its certificate among hundreds of ballots. Signing batches would mend that, with a Merkle tree for each node
  and a receipt eight times as long.
- **Rivals.** Two ballots of one member can each gather half the signatures, so that neither ever gets a receipt or a true refusal.
- **Two protocols.** The seal, key generation and the mix still need an order. Receipts would have to bind that second protocol: a
  closing step in which a quorum's sets are merged, on the path from cutoff to result, and in both verifiers.

The cost of a failed leader could be brought under the target without all that.

## The board

All figures are from the board's simulation: 11 nodes 40 ms apart, 500 entries a second, and three failing nodes that lead one after the
other. They are the wait from an entry's offer until it is final, in ms, as p99 / longest. With no fault it is 120 / 120. The first
three rows were run by switching off a branch of `Pacemaker::limit`. `cargo test -p parmix-board --lib latency -- --nocapture` gives the last.

| | three die (5 s) | three waste their views (first 15 s) | the next 30 s |
|---|---|---|---|
| neither, as before | 1,144 / 1,194 | 4,894 / 4,944 | 4,894 / 4,944 |
| reputation alone | 1,144 / 1,194 | 4,792 / 4,942 | 1,092 / 1,192 |
| a timeout that follows measured delay, alone | 372 / 396 | 794 / 804 | 794 / 804 |
| both (chosen) | 346 / 396 | 654 / 804 | 296 / 396 |

Neither is enough alone: a skipped leader must be tried again some time, and a trial costs a timeout.

**Why the timeout was long.** An idle leader waits 0.7 s for work, or an idle board would fill the disk with empty blocks. A voter cannot
time out by its own pool: a liar could show work to everyone but the leader, and so frame it. So urgency comes from the chain, which
all see alike: the four views after a block with two entries or more, or after a failure. Four is one more than there can be liars.

**What is measured.** Each leader's last successful view, leaving out the three longest, since liars can stretch their own.
The timeout is three times that, and at least 205 ms. It doubles only when a fourth leader fails, so liars cannot raise it, and at 1 s
the engine's [own timeout](board-timeouts.md) takes over. When the round trip jumps from 40 to 600 ms with three nodes dead, the longest
wait is 3 s, against 1.3 s at the median afterwards.

**A wrong guess.** At first only urgent views were timed, and a leader with no such view counted as slow. An independent check then saw
stalls of 1.1 s at 90 ballots a second. In the simulation, at 2 to 100 entries a second, three slow leaders kept the short timeout
switched off, and the longest wait was 0.8 to 1 s. Idle views are now timed from their proposal, and the longest is 0.07 to 0.35 s.
Trials now come every 8, then 64, then 128 rotations; they began at 4 and 16.

**A fourth failure.** In a rehearsal with three slow leaders, an honest node missed one of the first views. It then held one of the three
places for skipped leaders, the liars took turns to fail, and each failure doubled the timeout, up to 1 s in the opening rush. Now the
oldest failure among equals is forgiven first, and only a leader's first failure in a row counts against the timeout.

**Reputation without agreement.** Carousel, Shoal and HammerHead change the leader schedule by committed history, and must prove that all
nodes switch at the same point. The engine elects a view's leader once, before a node that is behind has that history, and nodes that
differ there stall. So the schedule stays, and a node only nullifies a bad leader's view at once. That costs one network hop for
each skipped leader (10 ms at the median above), and is safe whoever disagrees. At most three are skipped, so five honest leaders remain.

**How the engine is told.** Its timeouts are fixed, but it sleeps on a clock that we supply, so the pacemaker ends that sleep early. This
depends on the name of one task in a pinned version of the library. The latency tests fail if that changes.

**What is left.**

- A leader that proposes just inside the timeout is never skipped. Three of them can cost three short timeouts in each rotation, like
  the third row above. Counting slow views as failures would make nodes disagree more often when nobody lies.
- A leader that first falls silent on a board with only a trickle of ballots still costs the engine's 1 s. So did one that proposed
  and then spoiled its view, until an independent check caught that at an opening rush: the short timeout now also runs from any proposal.
  The second before and after the opening is urgent too, since that is where a lull is known to end.
- Reputation is not stored. A node that restarts learns it again within a few rotations.

## The client

| after the first server is silent | an honest server has the ballot after, at worst | requests when all are slow |
|---|---|---|
| one more every 2 s, as before | 6 s | up to 9 |
| one more every 300 ms | 900 ms, and 600 ms for 1 ballot in 12 with a random order | up to 9 |
| T more after 300 ms (chosen) | 300 ms | 4, then one more every 2 s |
| always T+1 | at once | 4, also when all is well |

These are counts, not timings. An early "I have it" from the server would not help, since a censor would send it too. The client does not
remember which servers were silent, although that would flatter rehearsals: each real member has a client of their own, with no history.

**Overload.** [Earlier collapses](overload.md) came from hedges. A fixed 300 ms would quadruple the requests just when receipts are slow. A
client with many submissions therefore waits twice the median of its recent receipts. It also lets the requests that lost finish, since
dropping one closes its connection. A single member's client has no median, so there the bound is the four requests, and the server's
"busy". A repeated submission is not checked again.

**Overload and a censor together lose ballots.** In a round of 200,000 on a starved host, median receipts took about 1 s in the last
seconds, so the hedge came after about 2 s. Ballots that went first to a censor were lost from 4 s before the cutoff, and others from 2 s.
Now only a server that has lately given receipts earns the longer hedge (`f425b65`), and the same seed lost 575 in place of 9,728. A censor that
gives some receipts still earns it. A member's own client always hedges after 300 ms.

**The cutoff.** From 2 s before it, the client asks T+1 at once. That covers a clock 1.75 s slow. A longer time would cover worse clocks, but
quadruples the requests at the very peak. A server's clock is no help, since the server asked may lie. A client with many receipts [shortens it](intake-for-less.md#what-went-wrong-on-the-way). With any clock, only a ballot
begun in the last 300 ms and sent first to a liar is at risk.

## On real processes

600 ballots a second, three neighbours, nodes 40 ms apart on one quiet host, clients beside them, one run each
([raw](../bench/results/intake.csv)). Times are in ms, and include the failure's beginning.

| | p50 | p99 | slowest | sent in time and refused |
|---|---|---|---|---|
| paused 10 s before the cutoff, before (`1c2db67`) | 144 | 6,127 | 6,214 | 883 |
| the same, after (`a8c99b1`) | 153 | 511 | 632 | 0 |
| three slow leaders, after | 157 | 446 | 572 | 0 |

    bench/thin_links.py new+lean+paused --from-start --mbit 1000 --mtu 9000 --queue-ms 100 -n 12000 --rate 600 --after-s 12 --lead-s 14

## Saying that the board has stopped

A node calls the board stopped after 5 s without a block. It names the nodes that are absent, then those catching up, then those that
send heartbeats and no votes, until they explain the missing quorum.

Comparing a heartbeat's time with one's own would make every congested link look like a fast clock. But a heartbeat from the future
proves that its sender is ahead. So each node reports who is ahead of it, and believes its own clock wrong only on the word of a majority.

## The cutoff at ten thousand a second

The first full-size rounds of version 2 left out 6,300 to 6,500 ballots with no fault at all, where version 1 had left out about 1,000. We had expected none. When the one
client that plays all members began to ask four servers at once, it had to open thousands of connections, and fell up to 0.7 s behind. So the rule that
protects a ballot from a silent server kept others from being sent at all.

Now at most 768 submissions at a time go to T+1 servers merely because the cutoff is near, apart from those first sent to a server that has stopped giving
receipts (`7e644be`). A member's own client is never near that bound. The 768 is a guess that covers 10,000 a second on loopback; we tried no other. Afterwards four
full-size rounds left out 2,183, 2,732, 4,270 and 5,878, so the client still falls behind. With three servers silent or censoring for the whole peak it
[collapses](version-2-first-benchmarks.md#the-cutoff-and-the-slowest-receipts). Sending many submissions in one request, or over one connection, would avoid the problem. [That is now built](bundles.md), and the bound is gone.

Two independent runs that lost thousands of ballots on one host looked like the same overload, and we first blamed it. They had another cause:
[a node that never caught up](board-rejoin-guard.md).
