# Where a member's wait goes

2027-01-10. In force. It follows [version-5-on-one-host](version-5-on-one-host.md). **The regression is mended. No target for the wait or the ports is shown to be met.**

All runs are of the optimised debug build on one host of 32 EPYC cores, with nodes 40 ms apart. None that was judged lost a timely ballot.

## The meeting was slow at its opening

We had blamed the silent server. Sorting the receipts by the time of Cast showed otherwise: of about 1,520 that took over 800 ms, 1,408 were cast in the first second.

- The hall has one address. Thousands looked up before any had cast, so it was in debt, and the port closed each look-up's connection. Every ballot of the first 5 s paid for a second handshake.
- All who had waited for the opening connected at that very moment, some 6,000. That is also why the lab pressed Cast late: 91 ms at p99 in the first half second, and under 10 ms afterwards.

| one run each | p99, ms | lateness at p99, ms | connections |
|---|---|---|---|
| before | 1,154 | 26 | 1.97 |
| pages connect 5 to 10 s ahead, a look-up is held for the opening, and [nonces](assurances-with-a-nonce.md) | 1,376 | 7 | 2.49 |
| and a debtor keeps its connection for three requests | 821 | 5 | 1.55 |

So our first guess, the crowd of handshakes, explained the lateness and made the wait worse: the port closed the early connections too. We did not run the last change alone.

## Three turns on a quiet host

"Before" is the tree just before these changes, and not 0.5.0. In turn, the machine's cores waited for their host for 127, 23 and 3 s before, and for 140, 7 and 205 s after.

| p99; worst, ms | before | after | target |
|---|---|---|---|
| a meeting of 15,000, its busiest server silent | (1,626; 1,969), void. 1,280; 1,562. 1,360; 1,536 | 860; 916. 875; 912. 803; 914 | 800 |
| its lateness at p99 | 60, 39, 42 | 5, 4, 5 | |
| 2,200 a second for 12 s, 270 ms away, on one-core servers; three silent from 4 s | 4,171; 8,150. 2,719; 4,437. 2,835; 5,214 | **6,643; 12,408.** 1,948; 3,076. 1,751; 3,556 | 1,400; 2,000 |
| 240 a second, 2% of packets lost | 555; 637. 518; 613. 536; 623 | 720; 946. 527; 659. 524; 601 | |
| 300 a second, under a flood of handshakes | 370; 446. 363; 400. 355; 400 | 363; 431. 367; 438. Stopped at 50 s with no verdict | |
| 1,750 a second, all ports on one core | stopped at 70 s, three times | the same | |

The third row shared the host with the fourth, and the fifth with the sixth. The third is all peak, so it is harsher than the target's vote of five minutes, which we did not run. Its first turn shows how little slack one core has.
We kept no logs of the stopped runs. Probably the ports were busy at the close, and the servers waited.

## The floor when a server falls silent

| | round trips | at 120 ms | at 270 ms |
|---|---|---|---|
| no word that the ballot is held | 1, and 100 ms | 220 | 370 |
| TCP and TLS to another server | 2 | 240 | 540 |
| the ballot and its receipt | 1 | 120 | 270 |
| the board | | about 190 | about 200 |
| **all** | 4 | 770 | 1,380 |
| measured, for those whom the fault hit | | 750 to 780 | 1,390 to 1,410 |

A server that said that it held the ballot, and then fell silent, gets 300 ms more. That is 1% of the meeting, at 900 ms, and so sets its p99. A page whose presence had not been answered yet hedges after about 750 ms at 270.
So both targets lie at the floor of a page with one connection. We weighed these, and built only the last:

| | gain | why not |
|---|---|---|
| A spare connection | two round trips | two connections a member |
| A probe each second during the review | a quarter as many are hit | Over HTTP/1.1 it holds the one connection at 27% of Casts, so every healthy vote's p99 grows by a round trip |
| A margin of 50 ms in place of 100 | 50 ms | Real phones jitter by more. The lab's do not, so only the lab would gain |
| HTTP/2, with the server's heartbeat beside the ballot | a quarter as many are hit, at no such cost | The door counts by connections. This is the next design to try |
| **The ballot goes where the presence has gone** | all of it, if the server fell silent about 8 s before Cast | The lab reviews for 5 s, so no row shows it |

The lab also cut off a presence that was under way at Cast, and lost its connection. No page does that. It cost 8% of members 540 ms after the fault, and the column "after" no longer has it.

## The ports

Shares of one full core, at 2,000 a second. A member costs about 0.5 ms. That rate was past capacity, with p99 at 12 s.

| | as built | with a cache of freed blocks for each thread |
|---|---|---|
| kernel; and waking the lab's processes, which is loopback's | 25%; 12% | 25%; 10% |
| the allocator, with the cache | 14% | 10% |
| TLS's cryptography; the rest of TLS | 14%; 4% | 16%; 4% |
| tokio, hyper and axum | 15% | 18% |
| checking presences and ballots | 3% | 3% |

Cryptography and the kernel come to about 0.2 ms, or 5,000 a second. The rest is flat, and we read it as cache misses on connections that have lain idle for seconds.
The cache gained 4%, since the misses only moved. That did not seem to pay for its unsafe code. It [has since been taken up](what-a-member-costs-the-port.md).

## Overload

| | counted a second | |
|---|---|---|
| 4,000 a second for 10 s, one run | 1,100 to 3,700 in the burst; then 1,300, falling to 400 over 16 s | worst 28 s |
| 20,000 in one second, three runs | 2,500 to 5,100 for 4 s; then about 520 for 6 s | worst 16, 17 and 18 s |
| all nine servers at a tenth for 30 s, at 1,100 a second on one core each; one run | about 500, and then 5,000 | **worst 33 s**, with 11 connections a member |

**Four fifths is missed.** In the drain the core is full, and the profile suggests two handshakes for each ballot. A browser goes on with a connection whose first packet was dropped, long after its page has finished.
A page cannot tell that from a silent server, so it must call another each second. Resets would tell it, but [cost more](one-connection-a-member.md#overload).

In the slow spell the newest caller goes first, so some of the earliest wait through all of it. Under 30 s needs an order by age, which the door cannot see before a handshake.
Our first try gave the lab five cores, and the overload never ended. The lab needed eleven in the second.

We did not play the outage of two minutes again, nor hold `preflight`'s figures against these runs.
