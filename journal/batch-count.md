# How many batches

2027-01-04. In force for rolls of up to 1.7 million. [one-memory-budget](one-memory-budget.md) gives larger ones more batches.

With as many batches as servers, a survivor that takes over a step doubles its load. We expected smaller batches to spread that
more evenly and to lose less work with each death, at some cost in anonymity. The count is a field of the manifest, so both
sides are the same build.

## On one host

36,000 ballots of which the attacker knows 40%, nine servers at `--threads 3`, 32 cores without IFMA, `ee59d25`;
`bench/run.py batches`. The host was disturbed from outside around the 14.0 s run.

| batches | clean, s | three killed, s | clean CPU, s | shuffles duplicated after the deaths | bits that the worst hidden sender loses |
|---|---|---|---|---|---|
| 9 | 10.6, 11.6, 11.1 | 14.7, 15.8 | 267, 283, 282 | 0, 1 | under 0.01 |
| 18 | 11.3, 14.0 | 15.4, 14.5 | 292, 331 | 2, 2 | about 0.01 |
| 36 | 13.7, 14.8 | 17.6, 15.6 | 353, 358 | 4, 5 | 0.02 to 0.03 |

More batches did not win. We blamed their fixed costs, a quarter more CPU at 36, and thought that a larger round might turn it.

## On eleven machines

Nine 8-core servers with IFMA and two witnesses, each on its own virtual machine, with 40 ms round trips and no mirrors.
400,000 ballots with 140-byte comments, `2ed7b14`, the cases taking turns. Servers 2, 3 and 4 were killed once three eighths of
the shuffles were accepted. [The commands](version-1-benchmarks.md#trade-offs), and [every run](../bench/results/trade-offs.csv).

| batches | clean, s | three lost, s | clean CPU, s | the largest server, MiB | shuffles duplicated after the deaths |
|---|---|---|---|---|---|
| 9 | 18.5, 20.7, 21.2 | 29.6, 29.9, 31.2 | 764, 813, 875 | 597, 586, 578 | 1, 0, 1 |
| 18 | 20.1, 20.9, 19.2 | 29.0, 29.7, 29.6 | 885, 908, 888 | 548, 540, 521 | 1, 3, 2 |
| 36 | 21.8, 23.5, 23.0 | 33.9, 32.6, 33.9 | 896, 940, 931 | 458, 472, 447 | 6, 3, 4 |

It did not turn. Eighteen tie with nine, or win by under a second on average after deaths; 36 lose by a tenth either way.

The timelines show why smaller batches do not help: they are not spread. Whatever a dead server should have done falls to the
next living one in the ring, however finely it is cut. With 36 batches, server 5 made 28 shuffles of the second phase while
server 0 made 16 and then waited; an even share is 24. So this measures more batches under the ring, which we
[kept for another reason](following-the-bottleneck.md#three-servers-lost), and with its worst case, three neighbours.

## Anonymity

Bits that the worst hidden sender loses against one ideal shuffle, when the attacker knows 40% of the inputs. These are exact
figures for real rounds: the runs above, and `bench/run.py anonymity` for
[the small ones](../bench/results/small-anonymity.csv).

| ballots | ideal, bits | 9 batches | 18 | 36 |
|---|---|---|---|---|
| 2,400 | 10.5 | 0.03, 0.02, 0.02 | 0.14, 0.12, 0.17 | 0.66, 0.74, 0.60 |
| 8,100 | 12.3 | 0.006, 0.004, 0.006 | 0.03, 0.06, 0.03 | 0.14, 0.13, 0.14 |
| 400,000 | 17.9 | 0.0002 at most | 0.0005 to 0.0008 | 0.0021 to 0.0024 |

The host was overloaded during the small rounds, so their times mean nothing, and two closed short: the 0.004 is of 7,872
ballots and the 0.06 of 4,827.

The loss goes about as the square of the batches over the ballots. These rounds forced their count; by default `min_cell` would
give 2,400 ballots four batches, and allow 36 only from 129,600.

## The choice

We keep one batch for each server. We expected to trade time after failures against anonymity, and in a large round there is
neither to be had. What more batches do buy is memory, a fifth less at 36. We did not try them at 2.4 million.
