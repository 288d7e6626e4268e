# What the first mends of 0.6.0 cost

2027-01-10. In force. [All of the figures](../docs/benchmarks.md#since-060) are in the benchmarks.

We played 0.6.0 and the mended code in turn, three times each, both built without link-time optimisation. The host lost up to 107 s of CPU to its neighbours in the first pair, and about 1 s in the last, so the last pair is the one to trust. The desk's last repairs came after these runs, and touch neither workload.

| fix | what it costs | how we know |
|---|---|---|
| [A prover checks its own work](bugs/bug-1419-a-prover-checks-its-own-work.md) | The nodes' CPU after the cutoff is 1.04, 1.18 and 1.19 times that of 0.6.0. The result of 200,000 comes 0.99, 1.18 and 1.17 times as late | The whole round. We did not time this fix alone in one, but its own benchmark gives 8 to 17% |
| [The page presumes nothing](bugs/bug-1304-the-page-presumed.md) | 5.1 connections a member, where it was 1.1. The nodes' CPU in the window is 1.20 to 1.30 times as much, and p99 about 25 ms more | 10,000 browsers in 15 s, which is below capacity. We did not measure the capacity itself. An earlier tester had two fifths for a page that asks |
| [The longer closing period](a-longer-closing-period.md) | The result comes 290 s later in a vote of an hour or more, and up to 10 s later where a chair closes | By its definition. The lab keeps 10 s |
| [A sender's window](a-senders-window.md) | Nothing that we could see at 10,000 a second: p99 was lower in each pair | Higher rates were not played |
| [The desk's rows](one-rule-for-rows.md) | `invite` takes the same CPU on 200,000 members, and `import` under twice as much. Once every row has changed, the store's check adds about 2.5 s to each change on the largest rolls | One run by a tester, on a less optimised build |

**What we expected.** From the prover's own benchmark, at most 17%. Two of three pairs are a little above that, so something else may have grown too. The work on speed should begin with these two costs.
