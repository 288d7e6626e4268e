# A review of the public port at the close

2027-01-08. In force.

We checked [rationing by credential](rationing-by-credential.md) and bugs 213, 217 and 218 on real nodes. Each figure is one run of the `dev` profile, on a host with ten times more runnable threads than cores. None is a benchmark.

## The 12,000 browsers

[An earlier run](one-client-policy.md) was sealed without 9,012 timely ballots, and we had guessed that hardly a request reached the servers. We repeated it with nine servers, all ports on one core, and the browsers on cores apart from the nodes.

| browsers, all cast by the close | busy loops beside the ports | what was short | the cutoff moved by | lost |
|---|---|---|---|---|
| 2,000 in 3 s | 100 | the ports | 60 s | 0 |
| 4,000 in 4 s | 20 | both: the browsers also ran out of files | 60 s | 0 |
| 12,000 in 6 s | 0 | the browsers, which got two of their five cores | 80 s | 6,921 |

**The guess was wrong: connections did reach the servers,** 4,000 to 7,000 a second in all, with almost no overflow of a backlog. At one look there were 60,000 open. 130 had bytes that a server had not read, and 20,838 had bytes that a browser had not.
So the servers answered, and the browsers' processes were too starved to finish a handshake. Each of them plays 1,700 members on one thread, and opens more connections as the old ones age. Real browsers share no thread, so that spiral is the lab's.

But the servers were not right to call themselves well. Their tables were full, and at that rate of arrivals they evicted a connection after about nine seconds, unreported. That is [bug 290](bugs/bug-290-slow-members-evicted-unnoticed.md).
Its fix cannot rescue clients that do not run, and we have no run of this size with enough cores for its browsers.

The hall's timed case fails in the same way beside ten busy loops: 1,262 of 3,000 were refused, and the cutoff did not move. At most 28 connections had bytes that a server had not read, and 3,000 had bytes that a browser had not.
The lab called that run void, but only just: it measures the lateness of Cast, which was 91 ms, while its browsers took 4 to 9 s after the seal to collect their refusals.

When the ports were what was short, the servers knew it, extended, and lost nothing. The first run went on extending after its last receipt. We take it that the kernel was still delivering connections that browsers had given up.

We also stopped the ports' threads across the close, and lost 55 of 200 ballots. That is [bug 270](bugs/bug-270-a-port-that-stands-still.md), which was mended at the same time in another way.
Our fix had every server call its own port, as one behind a proxy does. It passed the same case, and would also see a lost SYN or a missing certificate. We dropped it, since one mechanism is enough and the other needs no connection.

## What else we tried

| case | outcome |
|---|---|
| One address sends two of three servers a burst of hellos, just after the close | 4,000 in 0.2 s moved nothing. 6,000 moved the cutoff. So about 300 a second on average, in bursts, use up the allowance. A budget would not prevent it: any drop counts. |
| One credential sends 170 new ballots and 28,700 repeats across the close | One counted, four other members got in, and nothing moved. |
| No server can reach its own URL through its proxy | A calm vote ran its whole allowance. `preflight` failed, but a status showed only "kept callers waiting". Now `parmix status`, a metric and an alert say what is wrong. |
| The hall's timed case, without the busy loops | All 3,000 counted, with nginx and without. p99 was 0.41 and 0.49 s. |
| Hellos from members' addresses, no front, ending before the cutoff and after it | All 4,500 counted both times. The second moved the cutoff by 20 s. p99 was 31 and 38 s. |
| The first of those behind nginx, with no `auto_extend` | **506 refused,** in a run that the lab called void. Twelve workers, the flood and the browsers shared three cores with other work. We did not find the cause, and it needs an idle machine. |
| A calm vote behind nginx | No extension. |
| `serve` with each of its three ports taken | It names the port, and exits with 1. |
| `[::]` with IPv6 switched off in the namespace | It serves IPv4. We had no kernel without IPv6. |

By reading, we found that a proxy's own 404 passed for the node's answer, and that the port took the closing period of a manifest of version 3 for 0 s, where the core has 10 s. Both are mended.
We found no fault in the guards for bug 218. They resend only certificates that the node holds, at a bounded rate, and a failed write cuts off nothing that was synced.

## Left open

- The lab should measure how late its browsers read their sockets. A starved generator can otherwise pass for servers that lose ballots.
- A `net.core.somaxconn` under 4,096 hides a brief overflow of the backlog, and a front that turns away a few callers in a hundred can pass the node's own calls.
- A browser has at most six connections to a server in the making, and after a long overload the kernel retries each at long intervals. So it might miss a server in a calm first half. No run showed a loss from that.
- A crash between storing a certificate and clearing its order leaves the order on disk. An authority that still served it at the next renewal would hand out the old certificate.

## Afterwards, on an idle host

The case that lost 506 ballots behind nginx in a void run was played three times in turn with 0.3.0, on 32 idle cores. It lost none, with a front or without, where 0.3.0 lost 364, 151 and 75.
[The benchmarks](../docs/benchmarks.md#what-the-closing-period-costs) have the waits.

`bundles_that_wait_for_their_turn_take_no_permits_from_single_submissions` failed twice on a crowded host: once with a reset of the member's connection, at a load of about 400, and once in 18 runs on one to four cores, for a reason that was not kept.
The test is unchanged since 0.3.0. Its flood and its member are all listed addresses, so they share one line, from which the door drops the oldest when it is full. That is a guess from reading.
Forty starts of each version, cut off after 7 s, showed no reset in either, so we cannot say whether version 4 made it likelier.
