# One connection a member, and a hedge on silence

2027-01-10. Replaced in part: the page [no longer presumes](bugs/bug-1304-the-page-presumed.md), and assurances [name a nonce](assurances-with-a-nonce.md). The hedge is in force. It replaces the T + 2 connections of [one-page-for-a-register](one-page-for-a-register.md) on rolls of over 2,000, the hedge of [one-client-policy](one-client-policy.md),
and the "20 accepted for each handshake" of [the-end-of-a-backlog](the-end-of-a-backlog.md).

## The problem

A member made five or six connections, and had to win T + 1 handshakes before the page showed a ballot. Past capacity the ports spent themselves on requests that brought no ballot, and counted a fifth of what they could (911).
A test shows it without any load: every port resets every connection but one. Neither Chromium nor the lab ever got a receipt.

## Where the one connection is made

| | connections | what it costs |
|---|---|---|
| at the link's opening, and kept until Cast | 1 in the lab, where members think for 30 s | Real members take minutes. At 2,200 a second that is 260,000 idle connections for nine tables of 8,192, and phones drop them anyway. So it would be 2 just when it matters. Not built. |
| **at the review, with the ballot shown on the device's word** | 1 | A member on a second device learns at the review that they have voted, and so does one whose round was aborted. |

The page [presumes](../docs/spec-clients.md#presuming) only where it pays: a roll of over 2,000, the round for which it was built, and a browser that has not voted in it. Smaller rolls keep T + 1 connections for their presence anyway.
A page that is opened in the minute before the opening waits by its clock, or the first rush would cost T + 1 each.

**One server may say "go on" only with T + 1 signatures.** Servers sign every 2 s that the round is open, and who has withdrawn, and pass that on with their heartbeats. An answer without them is no lie, and the look-up just goes on to the next server.
We thought of signing only the number of withdrawals. One withdrawal would then have cost every member T + 1 connections, so the list is signed.
The page's clock judges their age. A liar who guesses how slow a device is can therefore show it an old set. We know no cure that needs no second server.

**The page still signs nothing without the proof of the opening.** So a member can now press Cast in an outage before it has that. The look-up then hurries from the close as a ballot does, and the ballot follows on its connection.
If a liar gives the proof, the ballot begins its own pass over the servers, so in the worst case a server is reached one pass later than before. The lab now counts such a ballot as sent when Cast is pressed, which is stricter than it was.

## The hedge

HTTP sends the status with the head, so the outcome has to move into the body. A client that asks for it by `Accept` gets 202 at once, and then the frame that bundles already use. A query would have changed nginx's map, and any other header needs a preflight.
Firefox shows no head until a byte of the body has come, so the frame's index goes first. The head does not wait for the ballot's check, which may be shared with others for 50 ms.

A page cannot tell a new connection from a kept one, so its round trip is the quickest head that it has had from that server. The presence measures that on the kept connection.

Two things went wrong, and tests found both:

- A held answer counted as "unfinished" behind a proxy that drops `Content-Encoding: identity`, and after five the page never asked that server again. It now asks for no frame while such an answer is outstanding.
- A sweep for refusals could take the place of a hedge that had been put off, and leave a timer in the past. The first look-up's pauses also broke the promise to slow devices when the period was 4 s. The property tests showed both.

## Overload

We expected one connection to mend 911. **It did not:** at 2,000 a second the ports counted 1,411, and then fell to 548, with 10 connections a member. We then blamed the pages' pauses, and wrote a throwaway model of 20 lines to choose longer ones.
It has the kernel's repeats, Chromium's second try, a handshake at 45% of a member's cost and a reset at 4.5%. Each cell is the share of the capacity that is counted, in a burst of 20 s; and then until the backlog is gone.

| accepted for each handshake | 20 | 8 | 5 | 3 | 2 |
|---|---|---|---|---|---|
| twice the capacity, pauses of up to 2.5 s | 56; 38 | 73; 54 | 80; 60 | 85; 66 | 88; 69 |
| the same, pauses of up to 30 s | 59; 71 | 74; 58 | 81; 54 | 86; 60 | 89; 63 |
| ten times, 2.5 s | 53; 49 | 75; 58 | 83; 64 | 90; 71 | 94; 75 |
| the same, 30 s | 53; 57 | 74; 65 | 83; 69 | 90; 74 | 94; 79 |

So the pauses hardly matter, and they stay as the promise to slow devices needs them. The resets do: nineteen cost as much as a member. The door now accepts two for each handshake.
What is still lost after the burst is handshakes on connections that a browser goes on making after its page has finished. Neither side can stop or recognise those.

## Measured

Single runs of the optimised debug build, on a host with a load of 150 to 400 from other work. So trust the counts and the CPU time more than the waits. "Before" is this morning's tree, and not 0.5.0.
No run lost a timely ballot unless its row says so. None had the board's gathering of 100 ms yet.

| all ports on one core (`bench/intake.py`) | connections a member | the ports' CPU, ms a member | result |
|---|---|---|---|
| before, 250 a second | 5.29 | 2.6 | p99 521 ms |
| one connection and the hedge, 600 a second | 1.12 | 1.07 | p99 442 ms |
| the same, 2,000 a second for 20 s | 10.4 | | counted 1,207 a second in the burst, and then 634 for 29 s |
| **and two accepted for each handshake**, the same burst | 2.82 | | 1,788 in the burst, and then 977 for 4 s |
| all changes, 1,400 a second up to the close | 5.38 | 0.7 | all counted, but the core was full, and p99 was 13 s |
| 1,750 a second up to the close, with no allowance | 14.9 | | void, since the lab ran out of files; 4,898 were left out |

The fourth row also has the cheaper requests below, and the shared first check. **The target of 1,750 a second is missed:** the core is full at about 1,400, and counts 1,600 to 1,900 from a queue. Ten times the capacity was only modelled.
With `--port-core` the lab now has files for 20,000 waiting browsers. It had counted only those whom a fault keeps waiting.

| other rows, at a smaller size | p50; p99; worst, ms | connections | |
|---|---|---|---|
| 400 phones a second for 40 s, 270 ms away, with the three busiest servers silent from 20 s; all on five cores | 540; 1,891; 2,202 | 1.86 | The target is 1,400 and 2,000. |
| a meeting of 15,000 at 120 ms with its busiest server cut off; all on seven cores | 739; 5,737; 6,563 | 4.25 | Too few cores to say anything of the target. It has no run from before. |
| 240 a second, 2% of packets lost | 332; 691; 1,204 | 1.35 | before: 350; 731; 1,588, with 6.42 |
| 160 a second, under a flood of handshakes; all on five cores | 382; 876; 1,517 | 1.49 | before: void, with a median of 18 s and 1,610 left out |
| five of eleven nodes silent for two minutes, from 18 s before the close, and 17,700 waiting | | 92 | All had receipts, 99.9% within 16 s of its end and the last after 23 s. The target is 15 s. The run was stopped before it was judged. |

**The floor for a phone whose server falls silent** is 370 ms of hedge, 810 for a new connection and its request, and a block: about 1.4 s. One whose presence was not answered yet, or whose server said that it held the ballot, needs 300 ms more.
In a run of 40 s those two kinds are several times commoner than in one of five minutes. The hedge was not measured apart from the one connection.

**In the outage** 17,700 pages owe 40,000 requests a second. A server answers a repeated ballot within a second and keeps the connection, but only while its table has room, and with 20,000 files the table has 6,666 places. So most requests still cost a handshake.

## Where the port's time goes

Shares of the ports' samples in `perf`, at 600 a second. The second run was on a busier host, and was void for late browsers.

| | with one connection | with all changes |
|---|---|---|
| kernel, a quarter of which is the browser's side of loopback | 25% | 32% |
| the allocator | 15% | 17% |
| TLS: cryptography; the rest | 12%; 4% | 11%; 4% |
| checks of ballots and presences | 9% | 4% |
| tokio; hyper; axum | 7%; 7%; 4% | 7%; 7%; 3% |
| asking the board for its whole health at each request | 1.2% | 0.2% |
| summing the lengths of 64 cached blocks for each new one | 0.9% | 0 |
| five layers of middleware, and now three | 1.7% | 1.3% |

The last three rows are each one change's own gain, and together they are lost in the noise: the ports took 0.64 of a core in both runs. The profile is flat, since nine processes take turns on one core with cold caches.
**The roofline** is TLS's cryptography and the kernel, about 0.4 ms or 2,500 a second.

`preflight` gives 2,900 a second for each core with three servers down, if members spread evenly. The runs give 0.29 ms a member for such a server, or 2,750 at four fifths of a core. Its figures for the disk and the link are worked out, and were not held against a run.

## Next

1. The allocator. Most of its time is in the large bins, for hyper's and rustls's buffers.
2. A server that restarts must wait through a calm before its word. So a page that has heard "I hold it" could come back to that server once in a calm, and not in each half period. That would cut the load in a long outage sevenfold, and needs the model first.
3. The lab's browsers still send no probes, and connect within 200 ms of a cut's end. Real ones make fewer connections, and later.
4. A page that was built for another vote still costs T + 2 connections. The assurances could serve `GET /v1/opening` too.

## Tests that changed

| was | is | why it is as strict |
|---|---|---|
| `generator.test.ts` compared the lab with Chromium in four cases on a large roll | the same four on a small roll with the same bounds, four more on a large one, and three against Firefox | The old counts still hold where the old policy does. The taps now delay all but ballots by 300 ms, so that a busy host sets off no hedge. Presence is compared on the large roll only. |
| `timing.test.ts`: a server that is silent for 275 ms brings no hedge | one that holds the ballot for 375 ms brings none | Silence now must bring one. |
| the hedges 375, 600 and 1,000 ms, and 300 with no measured time | 250, 600 and 1,000, and 100; with a server that holds it, 550, 900 and 1,000 | Exact, as before. The cap of a second stands. |
| every server is asked in each half period | the same, also if all say that they hold it, and for the first look-up | more cases |
| `promises.rs`: T + 1 servers are asked by the hedge | by the hedge with its grace, or by T hedges for the first look-up | The old runs are still a third of those drawn, with the old bound. The other three properties are unchanged, and now cover both new manners. |
