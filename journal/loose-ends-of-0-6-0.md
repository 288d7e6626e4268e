# Loose ends of 0.6.0

2027-01-10. In force.

These observations stood in `docs/known-issues.md` while this release was made. None has a test, and a user can do nothing about any of them, so they left [the manual](a-short-manual.md). They are leads for whoever continues.

## Seen, and never explained

- The cutoff once moved with only three servers restarting. Thirty more such rounds did not repeat it.
- At 30 million ballots, servers turned ballots away after ten minutes, and receipts took 31 s at p99. One early seal tripled the time of receipts.
- With 99 batches on four cores, honest servers offered two unused shuffles for each that was taken. CPU after the result grew 14 times for ten times the ballots.
- [Some single failures from before 0.3.0](loosened-limits.md) were never traced, and neither was one failure of CI.

## Measured once, or never

Unless [the benchmarks](../docs/benchmarks.md) now say otherwise:

- A member whose server falls silent just before Cast waits [four round trips and a block](where-a-members-wait-goes.md). In a meeting 120 ms away that makes p99 0.8 to 0.9 s.
- On seven cores without IFMA, 20,000 ballots in 1,000 constituencies had their result after 44 s and the verdict after 97. [The mend](hundreds-of-constituencies.md) brought the verdict to [83 to 87 s](one-host-figures-of-0-6-0.md) (bug 913).
- While a backlog of browsers drains, the ports count two thirds of what they can at first, and a quarter towards its end (bug 911). After an outage of two minutes, the last of 17,000 pages had its receipt in 23 s.
- A burst of ten times the capacity (P10) was last tried on 0.3.0.
- Two runs of 5,000 browsers a second with a server killed gave no verdict, since [the lab's browsers used up the host's memory](overload-played-again.md). Nor did the last round of 12 million with faults, or the timed cases of bug 27 on 0.5.0, whose browsers ran out of files.
- No round of 12 million has passed with every node held to 2 GiB (P63).
- On 0.5.0, one rule that `make mutations` breaks was noticed by no test, and [over a third were not run](checking-0-5-0.md#mutations).

## Found by reading

- Liars can complete a step of waiting that honest servers signed, which delays the seal by up to 30 s. They can also cause one more remix after a first.
- Faults that come in turn can delay the seal by a period and a half, and move the cutoff that far if a ballot waits meanwhile.
- Strangers can stall intake for a second, or slow the mix by reading.
- "Has not voted" in a look-up is as old as the slowest honest server.
- [Three faults of the consensus library](bugs/bug-218-commonware.md) are guarded against, and not mended.
- An attacker who sends enough late inputs can have the early work dropped, which costs only time.
- A node verifies its own record, and withdraws a false result, only with `mirror` and `verify` on and room on its disk. It does so anew after each start.

## The figures behind the open bugs

| bug | as last measured |
|---|---|
| 55 | With no nginx in front, receipts took 24 to 38 s at p99 |
| 94 | At 250 ms between nodes, receipts took 2 to 3 s at p99, and the seal 2 s. With three nodes dead as well, one took 4 s. The bounds were missed from 100 to 200 ms. With three servers cut off, p99 was 1.0 to 1.1 s even at 0 to 40 ms, and with three liars in a meeting 2.25 s |
| 132 | Receipts took 1.4 s at p99, since a node needs 6 s to rejoin where 5 s are allowed |
| 153 | The ballot page had 182 KB and the checker 165, or 65 KB compressed |
| 813 | A waiting register took 0.25 to 0.5% of a core, with eleven nodes |
