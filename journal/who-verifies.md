# Who verifies before decryption

2027-01-04. In force.

A shuffle is accepted once T+1 servers stand behind it: its author and T checkers. With at most T liars one of them is
honest. The usual alternative is that every server verifies every shuffle before it gives a decryption share.

Commit `d74ead5` is the alternative, and the next commit takes it out. In it each server fetches and checks every accepted
shuffle that it has not already judged, behind its other checks, and gives no share until all are right. The schedule was
not otherwise tuned for it.

## On one host, without IFMA

36,000 ballots, nine servers at `--threads 3` on 32 cores; `bench/run.py verifiers --other` with a build of that commit.

| | T+1, `ee59d25` | everyone, `d74ead5` |
|---|---|---|
| cutoff to result, s | 10.6, 11.6, 11.1 | 19.6, 19.8, 23.9 |
| CPU of all nodes, s | 267, 283, 282 | 497, 497, 581 |
| MiB that a server receives | 42, 42, 42 | 81, 81, 81 |

That is 1.8 times the time and CPU. We guessed that with IFMA, where a check is ten times cheaper, the 40 extra checks of each
ballot would add about 0.4 ms.

## On eleven machines, with IFMA

Nine 8-core servers and two witnesses, each on its own virtual machine, with 40 ms round trips and no mirrors. 400,000 ballots
with 140-byte comments. The builds are `2ed7b14` and the same with `d74ead5` applied again, and they took turns.
[The commands](version-1-benchmarks.md#trade-offs), and [every run](../bench/results/trade-offs.csv).

| | T+1 | everyone |
|---|---|---|
| cutoff to result, s | 18.5, 20.7, 21.2 | 22.5, 24.2, 23.0 |
| CPU of all nodes, s | 764, 813, 875 | 1,046, 1,133, 1,107 |
| MiB that the busiest server receives | 437, 438, 437 | 859, 859, 859 |
| the largest server, MiB | 597, 586, 578 | 635, 687, 655 |

The extra checks cost 0.7 ms a ballot, not 0.4; the guess counted arithmetic, and no fetching or storing. Yet they add only 8
to 22% to the time, because a server has idle cores while it waits for its next input. On one host there were none to spare,
so that figure overstated our case.

## The choice

We keep T+1, though on fast links with IFMA the margin is small. What remains large is traffic. By arithmetic, at 2.4 million
on 100 Mbit/s links everyone verifying needs 430 s of each link where we need 220; we did not run that. And each server's
checking would no longer shrink as servers are added.

The price is paid beyond the threshold. T+1 liars can get a false shuffle decrypted, and it is refuted only afterwards, when
the nodes verify their mirrors. With everyone verifying, honest servers would withhold their shares; but T+1 liars hold the
key anyway.
