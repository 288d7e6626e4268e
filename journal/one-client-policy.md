# One policy for every client

2027-01-08. In force. [A review](review-of-the-port.md) repeated the run with 12,000 browsers, and corrects our guess about it.

## The problem

The page, the library and the lab's browsers each had their own code for sending a ballot, and there were two policies. Both were built round the last 250 ms before the cutoff: probes for lost packets, a clock
confirmed by receipts, a last call, a closing span. Ballots were still lost ([27](bugs/bug-27-overload-at-the-cutoff.md)), a fifth server waited 16 s ([152](bugs/bug-152-the-fifth-server-waits.md)), and receipts missed
their second ([161](bugs/bug-161-browsers-beside-silent-servers.md)). Since waiting could cost the ballot, both clients also signed on a clock's word in the last minute ([124](bugs/bug-124-a-liar-and-a-fast-device.md), [147](bugs/bug-147-submit-on-a-fast-clock.md)).

[The closing period](closing-period.md) asks one thing of a client: from the close on, reach every server in each half period. It also leaves seconds in which to get a proof.

## What we built

[One table](../docs/spec-clients.md), as a state machine with no socket or clock (`client/src/schedule`). The library, `parmix submit` and the lab's browsers drive it, and the page replays its traces.

- **The servers stand in one queue, and whoever is asked goes to the back.** With a pause of 2G/5M, any 2G/5 reaches them all. We had planned to skip a server whose request is still young. The queue makes that
  rule needless: from the close on a request is that old when its server's turn comes again. The oldest request stays open, and one fresh one goes beside it.
- **A late timer is made up for,** by one pass at most. A pause that ran from the moment of sending would add each timer's lateness M times, and a hidden tab gets one timer a second.
- **A look-up is the same machine.** A 404 is a refusal, and the member's standing is its reason.
- **Two alike refusals ask all servers only a hedge later.** At once, every ordinary refusal would cost nine handshakes in place of four.
- **Only a final block's date proves the opening.** A node used to leave the proof out for a member who came while it was reading the block for another, and while its own clock was behind. It now gives it in both cases.
- **`cast` gives up only when the device's clock and every time that a server has told are past the latest cutoff.** `submit` keeps its patience, for programs that count on it.

## What went wrong on the way

- The sweep for refusals first began a new pause. The property test showed that it then delays the servers that it passes over, beyond the 2G/5.
- With a period of a few milliseconds the pause rounded to 0, and the loop never ended. That came out when the page's copy was written.

## Measured

Nine servers, two witnesses and all clients on four cores, with an optimised debug build, on a host that was compiling beside them. Each row is one run.

| 2,000 browsers in 20 s | p50 | p99 | slowest | connections a member |
|---|---|---|---|---|
| no fault | 261 ms | 432 ms | 474 ms | 2.18 |
| three servers cut off | 263 ms | 822 ms | 926 ms | 2.63 |
| the same, as the timed case of bug 161, which had 1,290 ms at p99 | 271 ms | 869 ms | 1,141 ms | 2.71 |

**Does hurrying keep an overloaded board from recovering?** From the close on each waiting browser makes 2.25 requests a second. All ports shared one core, which busy loops slowed. G was 10 s.

| browsers, all cast by the close | busy loops | receipts a second, in the first 4 s; then until the last | last receipt, after the close | extensions | lost |
|---|---|---|---|---|---|
| 2,400 in 4 s | 20 | 285; about 100 | 13 s | 1 | 0 |
| 2,000 in 3 s | 70 | 64; about 55 | 32 s | 2 | 0 |
| 12,000 in 6 s | none | void | | 1 | 9,012 |

The second burst came at ten times what the ports took, and drained at nearly their first rate, with 46 connections a member. The first fell to a third, so hurrying is not free.

The third run is a warning, and settles nothing. About 10,000 waiting browsers owed 22,000 requests a second, and had two cores to make them. Their processes ran flat out and reported nothing after 20 s, not even a refusal
once the board was sealed. The servers sealed after one extension, with 2,988 ballots and allowance left. We take it that hardly a request reached them in that period, but did not confirm it. A backlog of that size needs a run with cores for its browsers.

**The hedge that grew with slow receipts** ([bundles](bundles.md)) is gone, and we feared for one client with many submissions. So we put it back and ran 40,000 submissions in 4 s, alternately. The build with it also had some later commits.

| | p50 | p99 |
|---|---|---|
| a hedge that grows | 2,024 and 1,168 ms | 4,445 and 2,258 ms |
| a fixed 300 ms | 1,528 and 1,359 ms | 3,600 and 2,938 ms |

Every run counted all 40,000, and the noise is larger than the difference. An earlier run with the fixed hedge, on a busier host, had 2,807 and 6,180 ms. It stays out until a quiet host shows a gain.
