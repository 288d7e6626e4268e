# The last figures of versions 3 and 4

2027-01-09. Replaced by [the benchmarks](../docs/benchmarks.md) of version 5. The commands are as they stood at `44c34d58`.

On one 32-core host, an outsider has verified 500,000 ballots **62 s after the close and 52 s after the cutoff**, where 0.3.0 takes 82 s. The worst of three runs took 93 s from the close. A meeting of 15,000 with a silent server loses no ballot, and is verified
**6.3 s after the close**. On nine machines of 1 to 8 cores with IFMA, 12 million ballots are verified **104 s after the close**.
Version 4 misses most of its targets for speed, and the tables say which.

Unless its command says otherwise, a run is a [rehearsal](../docs/rehearsal.md) with a new seed, real processes, 140-byte comments, servers of uneven popularity, and 4% retries and bad
requests. No run gave a wrong answer. The first five sections, and those on the roll and on the wait from the cutoff, are of version 4, with [the closing period](../docs/spec-closing.md). The others are of version 3, so add the period, 10 s by default,
for a wait from the close. The journal has the figures of [version 2](version-2-benchmarks.md) and of [version 1](version-1-benchmarks.md).

## 0.5.0 against 0.4.0

The other sections are of earlier builds. In three runs each, in turn on a 32-core AMD EPYC, 0.5.0 (`ed3565e9`) costs nothing that these runs can show. [The journal](testing-the-last-fixes.md#the-cost) has more.

| `make demo N=200000` | 0.4.0 | 0.5.0 |
|---|---|---|
| from the cutoff until verified | 56.7, 48.7, 49.4 s | 52.7, 48.8, 49.9 s |
| receipts at p99 | 207, 178, 179 ms | 187, 181, 183 ms |
| the largest server | 726, 709, 705 MiB | 693, 695, 703 MiB |

## Large rounds on one host

Release 0.3.0 (`3abadb8a`) and `9d30f1da` played the same files in [three turns](timing-release-0-4-0.md), each with new seeds, on a 32-core AMD EPYC with 128 GiB and no IFMA. The nodes, the clients and the auditor share it.
Comments are full and apart, and each window ends with idle time and then a surge. In 0.3.0 the close is the cutoff. No ballot was lost, and no cutoff moved.

Each cell gives the turns in order. **Only the third had a quiet host for both builds.** Other tenants slowed both in the first, and only 0.3.0 in the second, whose ratios are therefore too good.

| 500,000 ballots | 0.3.0 | now | target | |
|---|---|---|---|---|
| verified, from the close | 113, 114, 82.4 s | 92.5, 65.8, 62.3 s | | |
| from the cutoff | the same | 82.5, 55.8, 52.3 s | 2.5 times as fast | **missed:** 1.37, 2.04, 1.58 |
| CPU for mixing, with early work and the intake beside it | 2,707, 2,673, 2,136 s | 2,805, 2,351, 2,126 s | 30% less | **missed** |
| receipts at p99 in the closing surge | 171, 162, 164 ms | 531, 275, 249 ms | at most a tenth more | **missed** |
| the largest server | 1,772, 1,758, 1,765 MiB | 1,011, 994, 1,000 MiB | 1 GiB | met |

| 200,000 in 400 constituencies | 0.3.0 | now | target | |
|---|---|---|---|---|
| verified, from the close | 154, 127, 99.2 s | 69.6, 51.8, 52.4 s | | |
| from the cutoff | the same | 59.6, 41.8, 42.4 s | 6 times as fast | **missed:** 2.6, 3.0, 2.3 |
| receipts at p99 in the closing surge | 163, 166, 152 ms | 322, 406, 174 ms | at most a tenth more | **missed** |
| at p99 over the window, with 21,000 a second | 1,029, 377, 203 ms | 5,007, 307, 268 ms | | |
| the largest server | 1,050, 1,011, 1,016 MiB | 570, 564, 556 MiB | 1 GiB | met |

In [one earlier pair](../bench/results/version-4-waits.csv), at `b15d20ae`, 20,000 comments of 1,000 bytes took 18.5 s from the cutoff, against 20.7. That is 1.12 times as fast, so the target of 2 is **missed**.

**Under heavy intake, receipts are slower than in 0.3.0.** [Other allocators win back only a part](allocators-and-receipts.md).

    cargo build --release --locked    # in each checkout
    bench/waits.py large --pace 0.7 --old ../0.3.0/target/release
    bench/waits.py constituencies long-comments --pace 0.3 --old ../0.3.0/target/release

The last also plays an undivided round, which we left out.

| [browsers](../bench/results/version-4-browsers.csv), at `b15d20ae`; one run each | measured | target | |
|---|---|---|---|
| CPU a ballot over all nodes, at 111 a second, on four of the cores | 11.8 ms | 4 ms | **missed** |
| 5,000 a second for a minute, with the busiest server killed | nothing: the host [ran out of memory](allocators-and-receipts.md#why-5000-browsers-a-second-gave-nothing) | p99 1 s, none lost | **not shown** |

    ulimit -n $(ulimit -Hn)
    taskset -c 28-31 bench/intake.py mean
    parmix-lab workload peak -n 300000 --window-s 60 --last-ms 0 --steady --browsers --full-comments --apart --faults kill-busiest --seed 2116
    parmix-lab rehearse peak --out peak-out --no-mirror --no-receipts

## A meeting

15,000 browsers behind one address, 120 ms away, vote in 20 s. The closing period is 5 s. [These runs](timing-release-0-4-0.md) are of the same turns as above.
**The table gives every run, two or three of each case,** though the targets are for the worst of 20. No ballot was lost.

| a meeting of 15,000 | verified, from the close | from the cutoff | target | receipts at p99; the target is 1 s |
|---|---|---|---|---|
| no delay between nodes, the busiest cut off silently | 6.66, 6.24, 6.26 s | 1.66, 1.24, 1.26 s | 1.2 s, **missed** | 937, 928, 935 ms, met |
| the same, three cut off | 6.87, 6.39, 6.50 s | 1.87, 1.39, 1.50 s | 2 s, met | 1,037, 967, 1,008 ms, **missed** |
| 2-core servers 40 ms apart, the busiest cut off | 10.1, 8.79 s | 5.12, 3.79 s | 2.5 s, **missed** | 1,060, 1,042 ms, **missed** |
| the same, three cut off | 10.2, 9.07 s | 5.24, 4.07 s | 4 s, **missed** | 1,104, 1,103 ms, **missed** |

In one run of the first case, 0.3.0 was verified 3.74 s after the close, and lost 675 ballots.

| [one series of eight rounds](../bench/results/version-4-series.csv), with mirrors and no delay between nodes, the busiest cut off in each | now | target | |
|---|---|---|---|
| verified, from the chair's call | 39.1 to 39.3 s | 30 s in each of 50 | **missed** |
| verified, from the cutoff | 1.29 to 1.44 s | 1.2 s | **missed** |
| ballots lost | none | none | met |
| receipts at p99 | 929 to 950 ms | 1 s | met |
| the largest server's peak | 218 MiB, then 245 to 247 | flat | met in these eight |

Of the 39 s, the lab gives 12 to its browsers to connect before the opening, since each round has new ones. The series had 28 cores, while the round at 111 a second had the other four.

    ulimit -n $(ulimit -Hn)
    bench/waits.py meeting far-meeting --runs 2
    parmix-lab workload vote --meeting -n 15000 --round-trip-ms 120 --repeat 8 --faults cut-busiest --seed 2117
    parmix-lab rehearse vote --out out --no-receipts    # the figures are in out/summaries.jsonl

## What the closing period costs

Release 0.3.0 (`3abadb8a`) and `f25d709e`, which has the closing period but no early seal, in turn on an idle 32-core host without IFMA, three runs each, with one seed for each pair. In 0.3.0 the close is the cutoff.
**No ballot that was cast by the close was lost, and no cutoff moved. The result comes 4 to 6 s later, counted from the close.**

| 200,000 submissions, comments apart, two liars and five faults; a period of 10 s ([the runs](../bench/results/closing-period-main-job.csv)) | 0.3.0 | `f25d709e` |
|---|---|---|
| ballots cast by the close and lost | 0, 1, 0 | 0, 0, 0 |
| the seal, after the cutoff | 6.0 to 6.1 s | 0.02 to 0.03 s |
| the answers are served, after the close | 20.9 to 21.3 s | **25.6 to 25.8 s** |
| verified, after the close | 51.7 to 52.0 s | **56.5 to 57.7 s** |
| verified, after the cutoff | 51.7 to 52.0 s | 46.5 to 47.7 s |
| receipts at p50; p99 | 98 to 101; 431 to 435 ms | 99 to 100; 433 to 436 ms |
| the slowest receipt | 852 to 1,102 ms | 677 to 724 ms |
| the largest node | 1,085 to 1,137 MiB | 1,131 to 1,152 MiB |

[The journal](the-main-job-with-a-closing-period.md) says what these runs do not show.

| 4,500 browsers, and a flood of handshakes from their own addresses that ends 3 s after the close; three servers' ports on one core ([the runs](../bench/results/closing-period-flood.csv)) | 0.3.0 | `7623ed04` | with nginx in front |
|---|---|---|---|
| ballots cast by the close and lost | 75 to 364 | 0, 0, 0 | 0, 0, 0 |
| receipts at p99 | never | **34 to 36 s** | 0.37 to 0.38 s |

The twelve workers of nginx have cores that the ports alone do not.

    ulimit -n $(ulimit -Hn)
    tests/cases/run target/release 55 --timed
    checker/play --parmix target/release/parmix crashes-and-liars --apart --seed 914221 --keep    # in each checkout; also 914222 and 914223

## From the cutoff to a verified result

Each node has a virtual machine, 40 ms from the others, and so has an 8-core auditor. The clients are the library's, and the cutoff cannot move.
**A lone figure is of [one run](../bench/results/version-4-machines.csv),** and such machines differ in speed by up to two times. The rows with and without IFMA are also of different commits and processors.

**12 million ballots of a roll of 52 million,** with a list and a ranked question, in a window of 20 minutes. The servers have 8, 8, 8, 4, 4, 4, 2, 2 and 1 cores, and the three smallest have 2 GiB and 100 Mbit/s.
The faults are two power cuts of all nodes, an empty disk, and servers of 8, 4 and 2 cores lost in mid-mix.

| | with IFMA, at `98ca5117` | without, at `b15d20ae` | target | |
|---|---|---|---|---|
| verified, from the close | 104 s | 324 s | 120 s; 240 s without IFMA | met; **missed** |
| from the cutoff | 94 s | 314 s | | |
| with the faults, from the close | 137 s | about 592 s | 180 s; 360 s | met; **missed** |
| the largest node | 3.3 GiB | 2,042 MiB | 2 GiB | met at the later commit |
| the auditor | 974 MiB | 1,027 MiB | 2 GiB | met |
| the smallest server's disk, with no copy of the record | 6.2 GB | 6.5 GB | 12 GB | met |
| ready after a power cut, with 11.3 million inputs | 3.3 s | 4.8 s | 10 s | met |
| the link of a node that catches up | 82% full | 76% | 80% | met; **missed** |
| receipts at p99 meanwhile | up to 4.4 s | up to 5.7 s | 1 s | **missed** |

The round of 592 s was not judged in full, but its totals were those of the receipts. In one more, with every node held to 2 GiB, [intake fell behind a surge](bugs/bug-460-a-roll-outside-the-cache.md) and 53,850 timely ballots missed the cutoff. A smaller round with the roll outside memory lost 150,103 of 480,000 without the fix and none with it, but **that round has not been played again.**
Thirty million on nine 4-core servers were all counted, and verified 214 s after the close. Intake was overloaded at 24,000 a second, and 16 requests waited over a minute.

**2.4 million ballots with comments apart.** The rows for 8 cores are of [runs in turn with 0.3.0](three-runs-on-separate-machines.md), with IFMA. Their build had a ration of relays that the release leaves out, and lost no ballot.

| from the cutoff until verified | 0.3.0 | version 4 | target | |
|---|---|---|---|---|
| nine 8-core servers | 68.2, 65.0, 61.4 s | 33.3, 34.4, 35.4 s | 20 s | **missed** |
| receipts at p99 in those rounds | 841, 382, 540 ms | **11.1, 3.8, 4.5 s,** for a cause that is not known | | |
| the same, three paused for good in mid-mix | not run | 45.4 s | 30 s | **missed** |
| 2 cores, AVX2, 1 GiB and 100 Mbit/s | 474 s, [on other machines](version-3-on-separate-machines.md) | 504 s at `9dcf4425`; 573 s at `b15d20ae`, on slower processors | 200 s | **missed** |

Add 10 s for the wait from the close. On fast servers the auditor alone needs 22 s. Small ones need about 400 s of both cores, and 150 s of their links. [The journal](twelve-million.md) has the workloads' commands and the bottlenecks.

## Constituencies

200,000 ballots, with nine servers, two witnesses and the auditor on one 32-core host without IFMA, at `5f7c69b`. The 13 constituencies fall in size from 31% of the roll to 2.4%. Each has a
local question, and results of its own. The cases took turns ([the runs](../bench/results/constituencies.csv)); `bench/constituencies.py apart:0 apart:13 --runs 3` repeats them. Seconds from the cutoff until all is verified:

| comments | none | 13 constituencies | ratio in each turn; the target is 1.6 | |
|---|---|---|---|---|
| apart | 38.3, 37.0, 38.5 | 50.8, 51.2, 72.1 | 1.33, 1.38, **1.87** | met in two turns of three |
| together | 25.6, 27.1, 34.2 | 39.1, 42.2, 48.1 | 1.52, 1.56, 1.41 | met |
| no room for a comment | 12.0 | 27.1 | **2.25** | **missed** |

In the third turn the host's other tenants took much of its time, and three of its four runs fell behind at intake and sealed with 1 to 7% fewer ballots.
**The local answers are a second mix as large as that of the common ones,** and this host's cores are full. So a round without comments takes over twice as long, and with comments apart the
answers come after 26 s in place of 12. With 200 constituencies, [one such round](hundreds-of-tracks.md#what-200-constituencies-cost) on four busy cores was verified after 272 s.

## The roll, mail and the help desk

These are of version 4, and are not rehearsals. Each link has the method.

| | measured | runs | target | |
|---|---|---|---|---|
| [`propose` for 52 million](a-roll-of-52-million.md), on 8 cores without IFMA | 122 s, 344 MiB | 1 | 10 minutes, 2 GiB | met |
| `invite` for those, without printed letters | 192 s, 412 MiB | 1 | the same | met |
| `invite` with printed letters, which is the default | 28 s for a million, so about 24 minutes | extrapolated | the same | **missed** |
| [100,000 mails](sending-mail.md) to Exim | 64 s | 1 | 300 s | met |
| [a search of 2.4 million members](the-help-desks-log.md) | 5 to 11 ms by id or email; 318 ms at worst | 3 | | |
| [who has not voted](who-has-not-voted.md), of 2.4 million, on 8 cores | 10.6 to 11.5 s, 538 MiB | 3 | 30 s | met |

The mails were sent by the library and not by `parmix mail`. Both sides shared three cores of a busy host, with the spool and the outbox in memory.
The search had four cores of a busy host and the test profile, and was timed before a small change of ranking. Loading its list takes 5.3 to 6.7 s and 571 MiB.
The last row had four nodes on the same host. Both it and the search hold the list in memory, so neither reaches 52 million.

## The size of the record

Bytes a ballot, with nine servers, 14 questions, and a comment of 64 bytes on average from 35% of the members. It is scaled from [a round of 10,000](../bench/results/record-size.csv), which
`bench/record_size.py` repeats, with 4 bytes a row added for Groth's proofs. The runs above came before [these savings](a-smaller-record.md), and their record was the one in brackets.

| | the whole record | the answers' record |
|---|---|---|
| the roll | 32 | 32 |
| submissions | 361 | 233 (361) |
| the answers' shuffles and proofs | 704 (672) | 704 (672) |
| the comments' shuffles and proofs | 1,728 (1,696) | |
| plaintexts | 41 (192) | 7 (32) |
| in all | 2,866 (2,953) | 976 (1,097) |
| for 2.4 million | 6.9 GB (7.1) | 2.3 GB (2.6) |

## In a browser

The audit page on four cores of a crowded host, which other work shared, with nine servers and comments apart. Memory is that of the whole browser, of which
300 MB or more is there before it starts. Each figure is [one run](../bench/results/audit-page.csv).

| | target | Chromium | Firefox | |
|---|---|---|---|---|
| 50,000 ballots with comments, from a saved record | 60 s | 25, 40 s | 29, 35 s | met |
| the same, from real nodes on the same cores | 60 s | 42 s | not run | met |
| the answers of 2.4 million, from a saved record | 20 minutes, 2 GB | 5.5 minutes, 1.76 GB | not run | met |
| the same, downloaded over loopback from a stand-in for the nodes | 20 minutes, 2 GB | 7.4 minutes, 2.25 GB | not run | **memory missed** |

In the last row the audit added 1.96 GB to the idle browser. The workers held 1.2 GB, and most of the rest was buffers that Chromium had not yet freed.
The download is 2.3 GB, so 20 minutes takes 15 Mbit/s. Everything of 2.4 million was not run: expect 20 minutes or more, and over 3 GB.

    bench/audit.sh DIR 50000 20 0-3:chromium:whole 0-3:firefox:whole
    parmix-conformance record DIR --answers --inputs 2400000 && taskset -c 0-3 npm --prefix web run bench:audit -- DIR

## Members with browsers

Each member is [a browser](../docs/rehearsal.md) with TLS, a 50 ms round trip and 30 s of thinking, and a fifth share 20 addresses. A wait runs from Cast to a checked
receipt. But for one row, the nodes, the browsers and any flood share one host without IFMA, and nodes keep no mirror. The table gives every valid run of a row's latest commit.
[version-3-intake.csv](../bench/results/version-3-intake.csv) also has the earlier runs, and the void ones, which prove nothing.

| | target | measured | commit | runs | |
|---|---|---|---|---|---|
| TLS connections a member at 111; 4,000 a second, last minute included | 3 | 2.05; 2.49 in each | `f02b10f`; `1a82696` | 1; 2 | met |
| 4,000 members a second for two minutes, on 32 cores | p99 1 s | 297, 277 ms | `1a82696` | 2 | met |
| 1,000 a second for two minutes, on nine 2-core servers and two witnesses with only AVX2, 40 ms apart, on 100 Mbit/s | p99 1 s | 343, 324, 314 ms | `9e63eea` | 3 | met |
| 500 a second, with the three busiest servers paused | p99 1.5 s | 1,369 ms | `7a0378f` | 1 | met |
| the same, leading at the last moment | p99 1.5 s | 988 ms | `7a0378f` | 1 | met |
| the same, lying | p99 1.5 s | 714 ms | `3f2650a` | 1 | met |
| the same, killed; censoring\* | p99 1.5 s | 575; 1,113 ms | `19cc016` | 1 each | met |
| the same, slow; cut off\* | p99 1.5 s | 791; 1,360 ms | a draft of `19cc016` | 1 each | met |
| capacity, with all ports on one core | 400 a second | 700; 900, at p99 319; 392 ms | `7a0378f` | 1 each | met |
| counted a second in a burst of three; ten times 700 | 560 | 1,137; 1,499 | `7a0378f` | 1 each | met |
| then until the backlog is gone, after 20 s at three times | 560 | 896 for 23 s; 878 in the worst 10 s | `7a0378f` | 1 | met |
| the same, after 10 s at ten times | 560 | 994 for 61 s; 871 in the worst 10 s | `7a0378f` | 1 | met |
| 500 a second, under a flood of `handshakes`; `idle`; `forgeries`; `reads`; `all` | none lost | none; p99 378; 526; 393; 350; 340 ms | `7a0378f` | 1 each | met |
| the same, `handshakes` from the 20 addresses that members share; `all` from those and 980 members' own | none lost | none; p99 1,043; 340 ms | `7a0378f` | 1 each | met |
| CPU a ballot over all nodes, at 111 a second | 8 ms, p99 1 s | 10.0 ms, p99 379 ms | `f02b10f` | 1 | **missed** |
| blocks a minute on an idle board; after the result | 1; 0 | 0; 0 | `3f2650a` | 1 | met |

\* With a debug build, on five cores of a busy host.

None of these runs lost a ballot that was cast half a second before the cutoff. They had no closing period, and pages then tried servers by other rules than [the present ones](../docs/spec-clients.md).

- **Capacity differs between hosts.** The bursts take it as 700. This host also served 900 well, which another did not, and we tried no more. At 900 the target would be 720, and the larger burst only eight times capacity.
  The slowest members waited 47 s and 78 s. They think for 10 s in these rows, so the tenfold burst's first look-ups came just before its ballots, and not among them.
  `bench/intake.py` now plays 20 s at any multiple. That has not been measured at ten times capacity. With 2,000 a second for 20 s on six cores, 1,470 a second were counted and none was lost.
- **CPU at 111 a second.** The port takes 1.9 ms of the 10.0. The rest is the board and the passing on of ballots, and [longer waits between blocks gain little](a-quiet-board.md).
  The figure includes 30 s in which members only think, and the full pace before the cutoff. It had four cores, while the tenfold burst had the other 28. Alone on two cores, `3f2650a` took 9.6 ms.
- **Overload in the closing period [extends the cutoff](../docs/spec-closing.md),** while the allowance lasts. No row here measures that.
- **Silent servers.** The rows with three of them have not been run again. [A meeting](#a-meeting) with one or three loses no ballot.
- **A flood from members' own addresses makes each of their tries a draw,** so a much faster one [extends the vote](../docs/security.md).
- **A run at 4,000 a second takes 267 to 281 s,** with its set-up and its mix. One at `7a0378f` was stopped by a limit of 300 s and gave no result, probably only because that is too tight.

To repeat those on one host:

    bench/intake.py peak --runs 3
    bench/intake.py mean idle faults floods one-core:700 one-core:900 overload:700x3 overload:700x10 flood:handshakes@20 flood:all@1000

The row on separate machines is the case `new+browsers+apart` of [bench/machines.py](#how-to-repeat-them), with `PARMIX_SIMD=avx2`.

## How to repeat them

For separate machines, start [bench/machines.py](../bench/machines.py) on all twelve with the same arguments, and `--node N` on each but the clients'.
Cuts and caps on links are yours to apply. For small servers, set `PARMIX_SIMD=avx2` and give `--cgroup` a group with a limit of 1 GiB.

    cargo build --release
    SAME="--hosts a,b,c,d,e,f,g,h,i,j,k --start 1800000000"
    bench/machines.py new+apart -n 2400000 --surge --rate 24000 --lead-s 200 --after-s 200 $SAME
    bench/machines.py new+apart+cut-mid-mix -n 2400000 --rate 20000 --lead-s 200 --after-s 200 $SAME
    bench/machines.py new+apart -n 2400000 --rate 9000 --lead-s 175 --after-s 3000 $SAME
    bench/machines.py new+mute -n 10000000 --rate 10000 --lead-s 540 --after-s 1100 $SAME
    bench/machines.py new+browsers+apart -n 120000 --rate 1000 --round-trip-ms 10 $SAME
