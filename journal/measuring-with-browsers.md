# Measuring intake with browsers

2027-01-05. In force. It replaces the figures for intake in [bundles](bundles.md), which are of one program without TLS.

**The problem.** Version 2 claimed 25,000 ballots a second, and stopped at 500 when the members were browsers. The rehearsal's clients were one process
that shared connections, sent bundles, and had one address and no round trip. None of what limits a real port was in the measure.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| What plays a member? | A copy of the page's rules in Rust, over rustls and hyper, held to the page by a test. | Chromium: one visit takes it about a second of CPU, and we need 4,000 a second. The page's TypeScript under Node: it would share the rules, but not Chromium's connections, and checks a receipt many times slower. Neither was built. |
| How is the round trip made? | Bytes wait in the browser's process. The real `connect` is put off by one and a half round trips, so the server sees the last ACK and the ClientHello together, as it would. | `tc netem` needs root. A proxy would double the sockets and hide the addresses. |
| Who holds 200,000 sockets? | Many processes of one thread each: enough for every member under way to hold a connection to every server. | Our first rule allowed for T+1 connections a member, and ran out of files at twice the port's capacity. A port that falls behind lets the kernel's backlog overflow, and a page then has nine connections hanging. |
| Ephemeral ports | Each browser binds its own address with `IP_BIND_ADDRESS_NO_PORT`, so a port need only be unique for that address. | A plain `bind` takes one of the host's 28,000 ports for that socket alone. |
| Cuts | The browsers' processes are told of them, and hold bytes back themselves. | The lab's proxies would put all browsers behind one address, in one process. |
| An endless wait in JSON | 1e300. | `null`, which `jq` finds smaller than 1,000. |

A member costs the generator 2 ms of CPU in a healthy round, and 4 to 6 ms in an overloaded one. That is a third of the host at 4,000 a second, and is the price of real handshakes.

## What the comparison with Chromium found

[The test](../web/test/browser/generator.test.ts) has Chromium and the lab each cast a ballot through the same taps: healthy, and with a first server that is silent,
resets, or swallows the ballot. It compares each connection's ClientHello, whether it resumed, and its requests. Our copy was wrong twice ([and later once more](the-end-of-a-backlog.md#our-copy-of-chromium-was-wrong)), both times in the servers' favour.

- rustls remembers which key share a server chose, and sends only that one next time. Chromium always sends both.
- After a reset in the handshake, Chromium connects once more by itself. Shedding one request costs the port two resets.

It also showed that the port would not keep the review's connection for the test's own address, which had run up a debt by polling. That is as designed, and the taps now have addresses of their own.

The first run of all got no receipt, because the browsers left the round's name out of their paths. The flood had the same bug, and would have passed for harmless by asking for
pages that do not exist. A flood now stops the rehearsal if a forgery is answered with 404.

## Judging an overloaded round

The rehearsal does not know a round's capacity. It takes the best five seconds in which 99 of 100 waited under a second as a lower bound, and holds the round to 80% of that.
The same bound separates overload from a stall: a backlog excuses a lost ballot only if the round was still counting at that pace. At first the excuse needed a backlog already when the ballot was cast.
That blamed the port for members whom it shed in the first seconds of an overload, who then lost to newer ones until the cutoff. [No backlog excuses a ballot any longer](hearing-the-judge.md).

The rule for promise 9 applies only while 16 s of work is waiting, since pages pause for that long. So it does not see the slow end of a backlog, which [the benchmarks](../docs/benchmarks.md#members-with-browsers) report.

A run in which the generator was late is void, though lateness only lengthens the measured waits: a late generator also offers less than it claims.

## Measured again at `f02b10f`

The first figures were single runs of several commits, some on few cores. We repeated seven rows on an idle 32-core host, the peak three times, and no run was void.

- **The slow drain is real.** The first run at three times capacity was void, so its 419 a second showed nothing. The valid one counted 1,508 a second in the burst and 448 after it, against 560.
  We blame the pages' pauses and the kernels' repeats, since the ports' core was not full, but have not tested that by changing either. [The cause was another.](the-end-of-a-backlog.md)
- **The tenfold burst** counted more while it lasted than at `3f2650a`, 1,891 a second against 1,440, and less afterwards, 570 against 594. We did not measure the capacity again, and the 560 rests on it.
- **CPU at 111 a second** did not fall: 10.0 ms against 9.6. To save time it ran on four cores beside the tenfold burst, so the difference means little.
- The host's virtual cores waited for real ones during the two floods, the pause and the threefold burst, by up to 8% of their time. The browsers' lag stayed at 4 ms or less (p99).

Two earlier runs that the benchmarks no longer mention: version 2's port and board took 25.7 ms a ballot in a debug build, and made 82 blocks a minute when idle.
And with three liars on five busy cores, pages hedged, the extra handshakes kept receipts slow, and 2,536 ballots were lost. That run is void.
