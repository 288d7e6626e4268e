# Timing version 4, in turn with 0.3.0

2027-01-08. In force. [A meeting's wait and a series' receipts](a-meetings-timeline.md), and [its memory](a-heap-for-each-thread.md), have since been traced. [Later runs](timing-version-4-again.md) have the present figures.

We timed `54f5e859`, which has registers, the early seal and work that follows speed, in turn with 0.3.0 (`3abadb8a`) on an idle 32-core EPYC without IFMA.
[Fourteen rounds](../bench/results/version-4-waits.csv) and [one series of eight](../bench/results/version-4-series.csv) are all the runs of that half hour.
[The benchmarks](../docs/benchmarks.md#large-rounds-on-one-host) have the commands. **Version 4 lost no ballot and was faster from the cutoff in every pair, but it missed every target for that wait.**

## What they show

- **500,000 ballots are verified 1.65 times as fast from the cutoff,** where the aim was 2.5. From the close it is 1.38 times. Three new runs took 50.8, 51.8 and, with a budget, 53.3 s.
  One earlier run at `115c1dab`, also without IFMA, took 58.2 s, with 2,325 s of CPU for mixing, 1,881 MiB, and 204 ms at p99 in the surge. It was not in turn with these, so it proves no gain since then.
- **That work has moved more than it has shrunk.** CPU in the window rose from 524 to 1,243 s, and all CPU for mixing fell by 3%, where the aim was 30%.
  The new figure includes the intake that ran beside early batches, so the true saving is larger by an amount that we did not measure.
- **400 constituencies are 2.5 times as fast,** where the aim was 6. The 43.1 s agree with the 43.9 of [many-small-batches](many-small-batches.md), which had no run of 0.3.0 beside it.
- **Small rounds end later for their members.** Long comments gain 1.9 s from the cutoff and pay 10 s for the closing period. A meeting gains 1.1 to 1.4 s and pays 5. For that it keeps the 629 and 899 ballots that 0.3.0 lost.
- **A budget holds.** With `--memory-mib 1024 --threads 4`, the largest server held 444 MiB of the 1,864 to 1,912 that it takes on this 128 GiB host by default. We changed both flags at once, and the kernel enforced no limit.

## What is not explained

- **Memory grows through a series.** The largest server's peak rose in every round, from 251 to 376 MiB. The steps were 16 to 24 MiB, and the last was 7. Eight rounds cannot tell a leak from caches that fill, since no budget was set.
  At the mean step of 18 MiB, a server would pass 1 GiB in round 45. The next run should be 50 rounds with a budget.
- **A series' receipts take 2.4 to 2.6 s at p99,** against 0.93 s in a single round. The first round is as slow as the last, so earlier rounds are not the cause. Two things differ besides the seed: the series' nodes keep mirrors,
  and its browsers arrive no earlier than the opening. We tried neither by itself.
- **Distant meetings took 5.3 and 5.6 s,** against 4.25 and 4.37 s in [many-small-batches](many-small-batches.md), on another host. This host withheld 11 s of CPU during the two rounds, and 1.6 s during the four near ones.
  Single runs cannot tell that from a loss of speed. That entry's floor of 28 round trips is 1.1 s, so the wait is about five times the floor. These servers also have only two cores each, where the target allows four.
- **The series' first four rounds took 3.3 to 3.6 s from the cutoff, and its last four 2.6 to 2.7.** The host withheld 46 s of CPU at some time during it.
- **Receipts over the whole window were slower in two pairs:** 258 against 208 ms at p99 with constituencies, and 224 against 149 with long comments. In the closing surge they were the same.

## What they do not show

Each comparison is one pair, with 0.3.0 first, so there is no range. The meeting's targets are for the worst of 20 rounds, and the series' for 50. One run can miss such a target, but cannot establish it.

The windows were shortened, to 0.7 of their length for the large round and 0.3 for constituencies and long comments. That leaves early work less idle time, and we did not record whether it had ended by the close.
The nodes, the clients and the auditor shared the same cores. In a meeting, 0.3.0's browsers have many addresses where the new ones share one.

We did not run IFMA, separate machines, 2.4 million ballots, liars, or an auditor who starts after the cutoff. Nor did we repeat uneven servers, whose one run in [work-follows-speed](work-follows-speed.md) took 1.19 times as long as even ones, against an aim of 1.15.
