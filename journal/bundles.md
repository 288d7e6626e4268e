# Bundles: many submissions in one request

2027-01-05. In force, but a node takes bundles only from addresses that its operator lists. [measuring-with-browsers](measuring-with-browsers.md) replaces its figures for intake, and [one-client-policy](one-client-policy.md) its hedges.

**The problem.** At 10,000 ballots a second on machines 40 ms apart, promise 7 failed. With no fault, 2,200 to 5,900 ballots missed the cutoff.
With three paused servers, censors or liars, 34,000 to 104,000 of 200,000 did. One process played all the clients, and HTTP/1.1 takes a
connection for each open request. Whenever that process asked four servers for each ballot, it opened thousands of connections and sent late.
[A bound on those requests](slowest-receipts.md#the-cutoff-at-ten-thousand-a-second) only chose which ballots went unprotected.

## Options

Only the chosen one was built.

| option | for | against |
|---|---|---|
| HTTP/2 | No new format. | Each ballot still costs a request on both sides. The port's defences count connections, and would have to count streams and resets too. |
| One WebSocket to each server | The fewest connections. | A second protocol on the public port, which a proxy must be told about. |
| Bundles, with streamed answers (chosen) | Plain HTTP/1.1. A server checks a bundle's submissions together. | A new format, and some tens of connections to each server. |

A frame holds just what the submission would have been answered alone, so the client judges it with the same code. Receipts could share
their block's certificate, which would cut the answers to under a third. We left that out for the same reason.

**When to send.** A fixed pause would delay a lone ballot, or open ever more connections to a slow server. So the first submission leaves at
once, and the pause after a request is 0.5 ms for each request still open, up to 20 ms. With answers after 200 ms that gives 20 connections and a pause of
10 ms. A request to a silent server is closed once its submissions have outcomes from elsewhere.

**Fairness.** A bundle counts as all its submissions, in a quota apart from that of single requests. At most two bundles are checked at a time, and
addresses take turns. Bodies may now be 32 KiB, so the port copies each chunk as it comes: kept as they were, chunks of one byte would have taken 1 MB a connection.

**This flatters rehearsals.** Real members each have a connection, and usually a TLS handshake. With bundles switched off, the nodes used 1.28 ms a
ballot at 10,000 a second and not 1.10, in one run each, without TLS.

## What else the profile showed

**Small batches were dearer than single checks.** With AVX2, a ballot took 72 µs alone, and together with others 330 µs among 2, 210 among 8,
42 among 32, 26 among 256 and 23 among 512 (the best of 40 tries, on a busy host). A server that gets 1,000 ballots a second had been checking about
five at a time. Fewer than eight are now checked alone, and up to 512 together.

**Hedges kept each other going.** The client waits twice the median time of its receipts before it asks more servers. It timed whichever request won. But once
every ballot is hedged, three winners in four are hedges, which began late and so look quick. The delay then settles at two thirds of what the
board needs, and every ballot goes on costing four requests. A run at 25,000 a second kept up for 42 s and then never recovered. Now only the first server asked is timed.

**The tables of inputs doubled on all nodes at once.** In a run at 25,000 a second, p99 rose from 0.3 to 0.6 s at about the 459,000th input, which is where those
hash tables grow. They are now sized for the roll at the start. We did not measure that change alone.

**A wrong guess.** We had blamed the allocator for a tenth of the nodes' time. It is about 3%, so we kept it. With AVX2, over half is the curve's arithmetic.

**Why p99 on one host went from 50 to 102 ms in version 2.** Four waits were added to save processor time: 50 ms between loaded blocks in place of 20, up to 16 ms
to gather relayed ballots for a check, 10 ms to gather them for relaying, and 4 ms for the first check. At worst they add 60 ms. With the first back at 20 ms and the second at 4 ms,
p99 in the calm seconds of one noisy run was 110 to 140 ms in place of 150, and a ballot cost 1.41 ms in place of 1.10. We kept the waits. Between machines
40 ms apart, a view takes about 50 ms anyway.

## Measured

One run each, on a host of 32 threads with AVX2 and **no IFMA**, which played the clients too. Ballots came until the last millisecond, and the rounds were
stopped soon after the seal, so their results were not judged. Times are in ms. The run marked \* shared its processors with other tenants.

| at `373065f`, which also has faster arithmetic | CPU a ballot | receipts, p50 / p99 | due in time and not counted | no answer |
|---|---|---|---|---|
| 10,000 a second for 12 s | 0.85 | 87 / 132 | none earlier than 3 ms before the cutoff | 0 |
| the same with three liars | 0.89 | 97 / 421 | none earlier than 7 ms | 0 |
| 25,000 a second for 60 s | 0.75 | 149 / 484 | none earlier than 10 ms | 0 |

**The target of 0.8 ms at 10,000 a second is still missed without IFMA.** That of 25,000 a second was met once, and narrowly: p99 was 923 ms in the first 6 s,
about 210 ms after that, and 320 ms in the last 6 s. We did not find out why the opening is slow.

| earlier, before the fix to the hedges | CPU a ballot | receipts, p50 / p99 | due in time and not counted | no answer |
|---|---|---|---|---|
| 10,000 a second for 15 s | 1.01 | 101 / 151 | none earlier than 5 ms before the cutoff | 0 |
| the same with three censors | 0.96 | 134 / 528 | none earlier than 8 ms | 0 |
| 25,000 a second for 24 s | 0.85 | 182 / 557 | none earlier than 6 ms | 0 |
| 25,000 a second for 60 s \* | 0.89 | 246 / 4,926 | 81,000 requests | 0 |
| 50,000 a second for 12 s | | 2,772 / 5,901 | 224,000 requests | 0 |
| 8,000 a second for 10 s, with 100 Mbit/s and 40 ms between nodes | 1.04 | 240 / 1,803 | none earlier than 14 ms | 0 |

At 50,000 a second the board took about 32,000 a second, and the rest had their refusals while the mix ran. On thin links the clients' own links were not capped.

    parmix-lab workload vote -n 1500000 --steady --window-s 60 --last-ms 0 --full-comments --give-up-s 3
    parmix-lab rehearse vote --out out --no-mirror --no-receipts --no-auditor
    bench/thin_links.py new+lean --from-start --mbit 100 --mtu 9000 --queue-ms 100 -n 80000 --rate 8000 --after-s 8 --lead-s 14

## On separate machines

At 10,000 a second and 40 ms apart, with three servers paused, censoring or lying, 34,000, 104,000 and 56,000 of 200,000 ballots had gone uncounted.
With bundles (`373065f`) it was 285, 254 and 209, all begun in the last 40 ms, once each. So the limit had been the client's connections, and not the servers.

## The tails that remain

- **A leader that is silent in a lull** gets the short timeout if it did not vote for the last block: the longest wait in the simulation is 276 ms. One that votes and
  then falls silent still costs 1 s, once. To do better, voters would have to trust their own pools, which liars can fill to frame a leader.
- **Leaders just inside the timeout** are still never skipped. If views of over twice the usual length counted as failures, liars would move just inside that. By
  arithmetic p99 would fall from about 740 to 530 ms, and nodes would disagree more often. It is not built.
- **A censor that gives some receipts** still earns the longer hedge. That costs its victims one more median wait, and only while the median is over 150 ms. It no longer costs
  ballots at the cutoff, since all that are under way then go to T+1 servers.
- **Last-moment liars.** In one run at 600 a second the slowest receipt took 372 ms, and the slowest refusal 605 ms. We did not reproduce the 2 s, and changed nothing for it.
