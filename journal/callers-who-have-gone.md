# Callers who have gone

2027-01-10. In force. It follows [one-connection-a-member](one-connection-a-member.md#overload), and replaces its finding that a page's pauses hardly matter. [Bug 911](bugs/bug-911-browsers-past-capacity.md) has what is left.

## The problem

The target was that ports at two, four and ten times their capacity for a minute, up to the close, count nine tenths of that capacity in every 5 s until the backlog is gone, with four connections a member.
Release 0.6.0 counted three fifths or less, with 11 to 45 connections after bursts of 20 s or less.

## What is measured

`bench/intake.py overload:RATExK@PERCENT` plays that row. A real-time process takes all but a share of the ports' one core, since a host cannot offer ten times a whole core's capacity.

**RATE is that share of the whole core's capacity.** We first meant to measure the throttled core's own capacity. But at 15% of a core, 0.6.0 kept p99 under a second only up to 20 a second, and the page with one connection missed it at 40, while it counted over 100 from a queue.
A member who finds the caches cold costs three times as much. By that capacity every design would have passed.

The lab's browsers were unlike real ones in two ways that decide an overload, and now are not. They sent none of the page's probes, so they used up their six connections to a silent server in 24 s and then fell quiet.
And they lacked the second connection that Chromium begins when its first has had no answer for 250 ms. So the new counts of connections are higher than 0.6.0's lab would give for the same page.

## Where the ports' time goes

Three times 100 a second for 30 s, on 15% of a core, with the page that needs one connection and the door of 0.6.0. Shares of the ports' samples in `perf`, in the optimised debug build on a crowded host.

| seconds into the overload | 10 to 20 | 60 to 70 | 110 to 120 |
|---|---|---|---|
| counted a second | about 100 | about 60 | about 30 |
| the ports' share of the core, of 15% | 15% | 15% | 15% |
| kernel | 28% | 28% | 30% |
| TLS: cryptography; the rest | 15%; 6% | 17%; 5% | 18%; 6% |
| the allocator and copies | 16% | 16% | 16% |
| HTTP and the runtime | 15% | 18% | 16% |
| checks of ballots | 6% | 4% | 3% |
| the door | 1% | 1% | 1% |

**The ports never idle, and the profile hardly changes while the count falls to a third.** The same work is done for callers who need none of it. So cheaper requests raise the whole curve, and cannot mend its shape.

**The limit** is the rate from a queue in which every caller is a member who waits. That was 130 to 160 a second here.

## Why

A port that is overloaded has the kernel drop first packets, since that is all that it can afford. The browser's system repeats each at 1, 2, 3, 4, 5, 7, 11, 19, 35 and 67 s, and a page cannot stop that.
A packet is thus 14 s old on average. So the callers at the door are those who waited 14 s ago: with N waiting and C counted a second, there are 14 C / N callers who have gone for each who has not.
That does not depend on how often pages call. It is small in a long backlog, and ten to one at its end.

## Options

We chose with a throwaway model of 70 lines: nine ports on one core, those repeats, Chromium's second connection and its retry, and a fifth of the members behind 20 addresses. A handshake costs half a member, and an accept or a reset 3%.
The shares are of the limit, at twice the capacity.

| | mean | worst 5 s | connections | |
|---|---|---|---|---|
| the door of 0.6.0, with pauses of up to 2.5 s | 74% | 34% | 25 | |
| the same, with pauses of up to 10 s | 74% | 33% | 19 | At four times, 29 for 44. |
| the same, holding callers for 15 s in place of a reset | 73% | 19% | 19 | Those who are held get through elsewhere. |
| a filter in the kernel that admits a fixed share of connections, by a hash | 65% | 16% | 26 | Each widening lets in a stock of old ones. |
| a filter that gives each server a ninth of the addresses | 84 to 88% | 49 to 62% | 23 | See below. |
| **servers tell each other whom they have served; pauses of up to 10 s** | 81% | 48% | 19 | |
| the same, holding callers for 15 s | 82% | 37% | 19 | |
| the same, with pauses of up to 30 s | 75% | 17% | 16 | The ports idle at the end. |

**The filter was our first choice, and we had designed all of it** before we tried it without root. This kernel lets only a process with `CAP_NET_ADMIN` attach a filter to a TCP socket.
It would have passed every benchmark, which runs as root, and done nothing on a server. We did not give a node that right. It would also have left a liar's ninth of the members waiting until the end.

Others fell to arithmetic:

- **A ticket with a time to come back** needs a handshake, which is half of a member's cost. At ten times the capacity, the tickets alone take five minutes.
- **Resetting every caller** leaves nobody behind, but nine minutes of backlog then call so often that the resets take several cores.
- **HTTP/2** changes nothing for a page that has no connection at all.
- **A WebSocket** is the one connection that Chromium, by our reading of its source, stops making when the page gives it up. That would remove the cause. It is a new protocol for every request, and is the next design to try.

## What was built

**Notes of who is served.** Once its door has been overloaded for a second, a server notes each address to which it proves the opening, or from which it takes a new ballot. It asks the other servers for their notes five times a second.
A caller whose address has a note waits behind those that have none, and last of all if it has cast. An address with more than four notes is shared, and is treated as before.

**Longer pauses.** A page's first request, and the review's look-up, pause for up to 10 s. The closing rules need their pace only of a ballot, whose schedule is as it was. So the model of the close is untouched, and a caller who is put behind makes its server busy, as any that waits does.

## Each change by itself

The same row, one run each, on a host with a load of 150 to 210. Shares are of 100 a second.

| | in the burst | until the backlog is gone | worst 5 s | gone after | connections | accepted by the kernel |
|---|---|---|---|---|---|---|
| one connection a member | 0.90 | 0.78 | 0.35 | 81 s | 34.6 | 6.4 |
| and the longer pauses | 1.10 | 0.58 | 0.16 | 99 s | 26.4 | 6.3 |
| and the notes | 1.24 | 1.02 | 0.50 | 52 s | 23.7 | 12.3 |

**The longer pauses alone made the drain worse,** which the model had not shown. They are for the connections, and pay only beside the notes.

**These rows flatter all three designs.** A member who got in late cast at once, with no review and no time to think. The lab now has them review, and the rows were not played again.

**One kind of note was a mistake.** With the cheaper requests, three times 120 a second counted 2.2 times that rate in the burst, with 14.9 connections a member. But the worst 5 s were at 0.05, since three ballots in a hundred waited for 40 s.
Those members had had the opening and then, we take it, lost their connection, so they stood among the callers who had gone. Notes now say whether a ballot has come, and such members go ahead of those who have cast. Only a unit test shows that.

## The rows of the target

**They are missed, and the drain is no better than in 0.6.0.** Each row was played once, with release builds side by side on a crowded host: 100 a second on 15% of a core, for a minute up to the close. No ballot was lost in any.

| shares of 100 a second | in the burst | until the backlog is gone | worst 5 s | gone after | connections a member |
|---|---|---|---|---|---|
| twice: 0.6.0 | 1.14 | 0.97 | 0.54 | 53 s | 34 |
| twice: now | 1.40 | 0.49 | 0.05 | 73 s | 23 |
| four times: 0.6.0, void for late browsers | 1.30 | 0.63 | 0.08 | 256 s | 126 |
| four times: now | 1.17 | 0.62 | 0.11 | 277 s | 47 |

Ten times was not played to its end. Each build had its own lab, and the new browsers are harsher. They also make three requests where the old make two.
The gain that the notes showed above did not come back. Since that run the lab's late members review before they cast, and the notes are encrypted. We do not know which of these matters.

### A first try gave nothing

We had played them once before, with release builds on another host of 32 cores, and **no run of either release ended in the time that it was given.** Our script kept nothing of a run that it stopped.

| | runs of 0.6.0; of this release | stopped after |
|---|---|---|
| twice 53 a second for a minute, on 5% of a core | 2; 3 | 6 minutes |
| four times | 3; 3 | 14 minutes |
| ten times | 2; 3 | 14 minutes |
| one whole core, a first vote: 0.6.0 at 1,100 and 1,250 a second, this release at 900 and 1,050 | 3 at each rate | 75 s |
| a later vote: 0.6.0 at 400, this release at 750 and 900 | 3 at each rate | 75 s |

Only 0.6.0's later vote at 300 a second ended. Its ports took 0.9 of the core, and p99 was 1.1, 1.4 and 8.7 s, the last two in void runs.

We do not know why. Up to ten runs shared the host, a healthy run needs most of 75 s, and we had never tried a throttle below 10%, at which the ports may count far less than their share.
But a collapse of the ports is not ruled out. Next time, play one row alone first, at 15%, and keep the counts of a run that is stopped.

## What it costs

- For as long as a server is overloaded and 40 s more, the other servers learn 22 bits of a hash of each address that it serves. That is [encrypted to each](bugs/bug-1610-served-addresses-in-the-clear.md). A page that waits calls them all in any case.
- A member who loses their connection in an overload, or the second of a household, waits behind the others for 40 to 80 s. A liar can do the same to an address that it knows. Neither is refused.
- A page that was loaded in an outage finds that it is over up to 10 s late, where it was 2.5 s.
- A node holds 8 MiB more in an overload.

## Why four connections cannot be had

A page with no answer cannot tell an overloaded server from a silent one. The seal needs the words of T + 1 servers, so T liars and any one honest server that is well can bring it about.
A ballot must therefore be tried at all nine, unless one answers. For it to stop at four, the servers would have to wait on one server's claim that it is overloaded, and then one liar could move the cutoff.

A page that has no ballot yet owes the close nothing, but must call T + 1 servers to outlast three silent ones. Chromium doubles that, and a connection lasts 132 s, while the mean wait at ten times the capacity is 270 s.
Calling less often than every 10 s leaves the ports idle at the end of the backlog, so the two targets also pull against each other.

## A ballot's hedge

On separate servers, 0.6.0 collapsed when one server's members each called three others. The review's look-up now calls one at a time. A ballot still goes to T others at once, since with three liars who say that they hold it, one at a time leaves a quarter of their members late.
So a board whose receipts take 400 ms longer than a round trip still brings three more handshakes for each ballot.
