# The end of a backlog

2027-01-05. In force for the port, where it replaces the "three accepted for each handshake" of [the-door](the-door.md). [one-client-policy](one-client-policy.md) replaces its pauses.

## The problem

With all ports on one core, capacity is 700 a second, so 560 must be counted until a backlog is gone. After a burst at three times capacity we counted 448, and 210 in the worst 10 s.
The core was 69% busy over the run, so we blamed the pages' pauses of 16 s. **That guess was wrong.** The mean hid that the core was full during the slow stretch, and idle only after it.

## The cause

A real run takes four minutes and twenty cores. So we wrote a throwaway model of 60 lines: the page's rules, Chromium's pool of connections, the kernel's repeats of a dropped first packet, and the door, with
400 µs for a handshake and 35 µs for a reset. Without any fitting it gave the measured curve:

| counted a second, in each 10 s from the start of a threefold burst | | | | | |
|---|---|---|---|---|---|
| measured at `f02b10f` | 1,565 | 1,450 | 906 | 229 | 210 |
| the model | 1,492 | 1,257 | 852 | 301 | 257 |
| the model's handshakes that carried no new ballot | 31% | 39% | 55% | 86% | 90% |

An overloaded port drops first packets, so a member's connections hang. The page gave each up, a look-up's after 5 s and a ballot's after 15 s, and called another server, until it had called all nine.
But a page cannot stop a connection that is being made. The kernel went on for a minute, and the port then shook hands with a browser that had nothing to say. Nine in ten handshakes were of that kind.

## Options

In the model, as counted a second until the backlog is gone:

| | after 3 times | after 10 times |
|---|---|---|
| as it was | 341 | 483 |
| pauses of 4 s at most, our first suspect | 525 | 569 |
| the door keeps callers waiting for 15 s, and not 250 ms | 361 | 481 |
| requests are not cancelled for 60 s | 519 | 486 |
| 8; 20 accepted for each handshake, in place of 3 | 503; 681 | 586; 680 |
| the ballot goes to the servers that the look-ups are still calling, no cancelling for 60 s, and at most T + 1 requests open | 601 | 765 |

No one change is enough. The page must start few connections and wait for them, and the door must reset more, since a reset ends a connection and silence only puts it off.
A hard limit of T + 1 open requests would leave a page stuck on four dead connections, so it became a pause of 16 s.

## Our copy of Chromium was wrong

We built the last row, and it counted 943 and 981 a second on real processes. Then we added a case to the test that holds the lab's browsers to Chromium, and it failed. The lab, and so the model, let a request
take over a connection that was still being made. **Chromium begins a new one for each request,** and then uses whichever is ready first. So that gain was of the lab alone, and earlier runs under overload were a little too kind.
The lab now does as Chromium does. With that corrected in the model, and its costs lowered by a tenth to fit the new runs:

| until the backlog is gone; in its worst 10 s | after 3 times | after 10 times |
|---|---|---|
| as it was | 508; 190 | 658; 206 |
| a pause of 16 s with T + 1 requests open and else 4 s, cancelling after 30 s, and 12 accepted | 849; 829 | 791; 452 |
| the same, going first to the servers that the look-ups are still calling | 792; 746 | 773; 436 |
| **chosen:** not doing that, and 20 accepted | 928; 773 | 748; 563 |

So the rule about the look-ups' servers came out again. With 32 accepted, resets took so much of the core that the model fell to 540 a second. On a real network card a reset costs the server more than on loopback,
and 20 may then be too many: we have not measured that. [The benchmarks](../docs/benchmarks.md#members-with-browsers) have the real runs.

## No answer after the cutoff

At 900 a second through the cutoff, 73 pages had no refusal a minute later. After two refusals a page asked "every server that it has not yet asked", and an old ballot had asked them all.
So each of its four refusals took a pause of its own. A server's first refusal now brings the next request at once. Liars can do that only once each.

## What it costs

- A member with T + 1 silent servers waits 8 to 16 s before the fifth is called. With at most T faults, one of those is honest.
- While every server refuses connections, a page tries four times as often as before.
- Overload at the cutoff still loses ballots. Only an extension can mend that.
