# A limit is what has been played

2027-01-10. In force.

## The problem

The manual's limits were those of the formats: 512 batches, 128 nodes, 4,096 rounds. Nobody had played them, and nothing bounded their products. In one hour a tester found four allowed votes that took gigabytes or never ended.

## The decision

Make it work where the cause is a slip, and otherwise lower the limit to what works. [One table](../docs/limits.md) has them all.

The lower limits are rules of `propose` (`budget/limits.rs`), and not of the protocol. Changing `Manifest::check` would have made earlier records invalid, and needed both verifiers and a new version. The price is that a manifest made by other means can still be larger. Its bodies then have `preflight` to warn them.

| limit | why there |
|---|---|
| 64 batches | [128 took fifteen times as long](bugs/bug-1363-a-mix-in-512-batches.md) |
| 36 servers | 0.6.0 has been played with 36, and only version 1 with 72 |
| 500 votes in a series | 522 were played. `propose` took 5,000, though a register lists at most 4,096 |
| 250,000 counts | Nodes took a million in 189 MiB, but that result has 4.6 MB, and the pages read a summary of 4 MiB. At the limit, a result had 3.0 MB |
| 16 MiB | As before. The refusal now names the limit, and comes before anything is sent |

We first tried 1,000 regions with 500 candidates each, which is twice the limit on counts. Five nodes on four cores were then too slow to make the key, and the rehearsal never started. With 246 each it ran, in 505 MiB. So a distinct option costs a node far more than a count does, and the one limit bounds both.

## Not played

The pages and the second verifier at these limits, three rounds at once, a register's 4,096 rounds, and a restart or a restore amid such a round. Nothing refuses many proxies or changes beyond what was played.
