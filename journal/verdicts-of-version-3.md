# The checks of the promises, up to 0.3.0

2027-01-07. Replaced by [the present verdicts](../docs/promises.md). The ids have the wording that they had in 0.3.0.

## The verdicts

[The frozen list](../docs/promises.md) has 96 promises. Testers who wrote none of the code checked them seven times on 2027-01-06 and 2027-01-07, with a client, a reader of records and a judge of their own.
Each of the eleven nodes was a process, under load, with kills, pauses, cuts, delay, wrong clocks, liars, failed syncs and power cuts.

- **Before the fixes,** on `a3ad059`: 134 rounds and 134,183 receipts. 25 promises were broken.
- **During the first fixes,** on `5a91e914` to `664b279a`: 67 rounds and 111,421 receipts. B1, B10, P8, P15, P43 and P59 were broken, each by a known bug.
- **After them,** on `97f643a9`: 91 rounds and 331,519 receipts, with floods, TLS, host names and the package. Nine more were void through faults of the harness. The entries with no seed are the finds of
  testers of the browsers and the commands.
- **During the second fixes:** 64 rounds and 267,095 receipts, of which 20 rounds were on `bfae49fc`, 30 on `c244f06c` and 14 on `55190cf9`. Repairs of the issuer's commands, the clock's jumps, silent links and the
  board's pace came later. It played no browsers, and few of the organiser's commands.
- **After the second fixes,** on `1edefa44`: 121 rounds and 305,255 receipts. Again the entries with no seed are the finds of testers of the browsers and the commands. Each round that missed a time on starved cores
  was played once more on quiet ones, and passed; the table gives the miss. The fixes of bugs 137 and later came after it.
- **Before the last fixes,** on `f19c6b9d`: 114 rounds and 416,325 receipts, and 15 more with no verdict. It has no column. B1, B10, P6, P7, P8, P23, P28 and P56 were broken, by bugs 60, 48, 27, 191, 189 and 188.
  P8 was also missed four times on crowded cores, and P6 once for no proven cause (`races` 710001). Testers of the browsers and the commands broke P29, P45, P47, P70 and P75, by bugs 176, 179 and 183.
- **On the code of 0.3.0,** `25cf55d1`: 70 rounds and 245,348 receipts, none void. It played no overload at the cutoff, so P6 and P7 were not tried against bug 27. The counts for P71 to P75 are runs of browser scripts, which cover those in part.
  Beside it, `checker/play crashes-and-liars --apart` passed with 202,560 receipts. `bench/ranked_round.py` counted all of 2.4 million ballots on `d952a697`, whose nodes are the same. The largest node held 598 MiB, and the auditor 668.

In the last six, no receipted ballot was lost and no result was wrong. The last five each had a round of 200,000 with crashes. Most rounds ran on crowded cores, where the bounds
on delay (P6, P8, P13, P17, P56) were often missed and are not counted as held. The testers' judge does not hold requests to P8 during a flood, although the promise exempts none.

"Held in n" counts the rounds in which the rule applied and found nothing. That clears no bug that those rounds did not set off, so the last column has the
[open bugs](../docs/known-issues.md) that break the promise all the same. A failing run is given by the testers' name for it, and its seed.

| promise | `a3ad059` | `97f643a9` | to `55190cf9` | `1edefa44` | `25cf55d1` | open bugs |
|---|---|---|---|---|---|---|
| B1 | **broken** by 49, 60: `lone-voter` 7310001 | **broken** by 60: `lone-voter` 7310062 | **broken** by 60: `lone-voter` 9420021 | **broken** by 60: `lone-voter` 90200031 | **broken** by 60: `lone-voter` 3107226 | 60 |
| B2 | **broken** by 62: `failed-syncs` 7340002 | held in 91 | held in 64 | held in 121 | held in 70 |  |
| B3 | **broken** by 29: `clocks-mended` 7310001 | held in 1 | held in 1 | held in 1 | held in 1 | 40 |
| B4 | **broken** by 103: `flapping` 7320001 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| B5 | held in 125 | held in 83 | held in 55 | held in 115 | held in 70 |  |
| B6 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| B7 | **broken** by 62: `failed-syncs` 7340002 | held in 91 | held in 64 | held in 121 | held in 70 |  |
| B8 | **broken** by 102: `slow-clock-and-liars` 7320001 | held in 88 | held in 63 | held in 119 | held in 68 | |
| B9 | held in 125 | held in 86 | held in 56 | held in 117 | held in 66 |  |
| B10 | **broken** by 48, 62: `five-journals` 7310001 | **broken** by 48: `five-journals` 7310061 | held in 61, of which 2 ended as "given up" | held in 118 | **broken** by 48, which ends as "given up": `five-journals` 3107228 | 48 |
| B11 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| B12 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| B13 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| B14 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| B15 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| P1 | **broken** by 62: `failed-syncs` 7340002 | held in 91 | held in 64 | held in 121 | held in 70 |  |
| P2 | held in 131 | held in 86 | held in 59 | held in 117 | held in 67 |  |
| P3 | **broken** by 62: `failed-syncs` 7340002 | held in 91 | held in 64 | held in 121 | held in 70 |  |
| P4 | held in 134 | held in 91 | held in 64 | held in 121 | held in 70 |  |
| P5 | held in 134 | held in 88 | held in 63 | held in 119 | held in 70 |  |
| P6 | **broken** by 27, 29: `overload` 7400001 | **broken** by 27, with `auto_extend` off: `backlog` 7330004 | **broken** by 27, with `auto_extend` off: `overload` 9430010. Held in 13 | **broken** by 27, with `auto_extend` off: `backlog` 90220002. Missed on crowded cores: `rivals` 90205003. Held in 34 | held in 68 | 26, 27 |
| P7 | **broken** by 28, 62, 103: `held-seal` 7310001 | held in 88 | held in 63 | **missed** on starved cores: `flicker` 90200002. Held in 118 | held in 68 | 27 |
| P8 | **broken** by 27, 46, 94, 103: `flapping` 7320001 | **broken** by 132: `forgotten` 7320013 | **missed** on crowded cores: `forgotten` 9430003 (1.2 s), `backlog-by-default` 9430007 (4.2 s), `overload` 9430010 (5.6 s). Held in 11 | **broken** by 94: 250 ms apart, 90210018. Missed in 12 on crowded cores. Held in 34 | **broken** by 191: `extension-race` 3107246 | 94, 132, 173, 191 |
| P9 | held in 134 | held in 88 | held in 63 | **broken** by 56: `forged-from-the-start` 90211007 | held in 68 |  |
| P10 | not checked | held in 2 | not checked | not settled: one run was no overload, and one was void | not checked | |
| P11 | not checked | held in 3 | held in 1 | held in 2 | held in 1 | 55 |
| P12 | held in 134 | held in 88 | held in 63 | held in 119 | held in 68 |  |
| P13 | held in 134 | **broken** by 132, at one server: `weather` 7310003 | held in 14 | held in 35 | held in 68 |  |
| P14 | **broken** by 62: `failed-syncs` 7340002 | held in 4 | held in 4 | held in 7 | held in 1 |  |
| P15 | **broken** by 56: `clocks-close-early` 7310001 | **broken** by 56: `clocks-close-early` 7310064 | held in 63 | **broken** by 56: `forged-from-the-start` 90211007 | held in 68 | 56 |
| P16 | **broken** by 102: `slow-clock-and-liars` 7320001 | held in 88 | held in 63 | held in 119 | held in 68 | |
| P17 | **broken** by 28, 94, 103: `held-seal` 7310001 | held in 21 | **missed** on crowded cores: `backlog` 9430008 (2.4 s). Held in 13 | **broken** by 155: `stale-consents` 90212001; and by 94 | held in 68 | 94, 145 |
| P18 | held in 22 | held in 8 | held in 7 | held in 22 | held in 12 |  |
| P19 | **broken** by 101 | held in 2 | held in 1 | held in 2 | held in 2 |  |
| P20 | held in 10 | **broken** by 130 | held in 2 | held in 8 | held in 4 |  |
| P21 | held in 4 | held in 3 | held in 4 | held in 9 | held in 3 | 27 |
| P22 | **broken** by 28: `held-seal` 7310001 | held in 88 | held in 63 | **broken** by 155: `stale-trouble` 90205002 | held in 68 | 27, 55, 155 |
| P23 | **broken** by 103: `plain` 7350001 | **missed** on crowded cores: `flaky-names` 7310040 | held in 63 | **missed** in six on starved cores, as `dark-phases` 90200009. Held in 113 | held in 68 |  |
| P24 | **broken** by 29, 62: `clocks-mended` 7310001 | held in 86 | held in 59 | held in 117 | held in 69 |  |
| P25 | **broken** by 62: `failed-syncs` 7340002 | held in 33 | held in 26 | held in 49 | held in 33 | |
| P26 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| P27 | held in 8 | held in 4 | held in 2 | held in 3 | held in 3 | 40 |
| P28 | held in 55 | held in 31 | held in 17 | **broken** by 162 | held in 29 |  |
| P29 | held in 131 | held in 86 | held in 59 | held in 117 | held in 67 |  |
| P30 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| P31 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| P32 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| P33 | held in 2 | held in 2 | held in 3 | held in 3 | held in 2 |  |
| P34 | held in 15 | held in 8 | held in 3 | held in 7 | held in 7 |  |
| P35 | held in 134 | held in 88 | held in 63 | held in 119 | held in 68 |  |
| P36 | held in 134 | held in 88 | held in 63 | held in 119 | held in 68 |  |
| P37 | not checked | held, by the project's own tests | not checked | held in 1 | not checked |  |
| P38 | held in 69 | held in 47 | held in 27 | held in 55 | held in 40 |  |
| P39 | held in 57 | held in 38 | held in 22 | held in 41 | held in 30 |  |
| P40 | held in 57 | held in 38 | held in 22 | held in 41 | held in 30 |  |
| P41 | held in 125 | held in 83 | held in 55 | held in 115 | held in 64 |  |
| P42 | held in 125 | held in 83 | held in 55, only that all nodes agree | held in 114. On full cores one node gave no winners within 5 s: `races` 90200005 | held in 64 |  |
| P43 | **broken** by 56: `clocks-close-early` 7310001 | **broken** by 56: `clocks-end-embargo` 7310065 | held in 18 | held in 30 | held in 18 | 56 |
| P44 | held in 42 | held in 36 | **broken** by the fix of 56: `calendar` 9420012, which kept P44 after the repair | held in 30 | held in 18 |  |
| P45 | held in 22 | **broken** by 64 | held in 10 | **broken** by 154, 164 | held in 10 | 183 |
| P46 | held in 1 | held in 1 | held in 1 | held in 1 | held in 1 |  |
| P47 | held in 22 | **broken** by 118, 131 | held in 12 | held in 22 | held in 10 | 61 |
| P48 | held in 22 | **broken** by 64, 119, 120 | held in 12 | **broken** by 154 | held in 10 | 182 |
| P49 | held in 22 | held in 19 | held in 12 | held in 22 | held in 10 |  |
| P50 | held in 22 | held in 19 | held in 12 | held in 22 | held in 10 |  |
| P51 | held in 30 | held in 25 | held in 14 | held in 20 | held in 26 |  |
| P52 | held in 132 | **broken** by 88, 123: `botched-certificates` 7310030, `storm` 7310042 | **marked** for the log's errors about an emptied certificate, though no node ended: `botched-certificates` 9420011. Held in 63 | held in 121 | panics were logged on a failing disk, where it is not owed: `power:errors` 3107233 |  |
| P53 | **broken** by 62: `failed-syncs` 7340002 | held in 6 | held in 5 | held in 8 | held in 4 |  |
| P54 | held in 31 | held in 16 | held in 10 | held in 16 | held in 17 |  |
| P55 | held in 134 | held in 88 | held in 63 | held in 119 | held in 68 |  |
| P56 | **broken** by 47, 115: `slow-3-600` 7310001 | **broken** by 47, 133: `hung-disks` 7310032 | held in 14 | held in 35. Missed on starved cores: `flicker` 90200002 | held in 68 |  |
| P57 | held in 131 | held in 86 | held in 59 | held in 117 | held in 67 |  |
| P58 | held in 6 | held in 3 | held in 5 | held in 3 | held in 3 |  |
| P59 | **broken** by 52: `calendar` 7310001 | **broken** by 52: `calendar` 7310055 | **broken** by 52: `calendar-accepted` 9420012. Held in 5 | **broken** by 144: `early-retire` 90206001; and by 52 | held in 4 | 52, 144 |
| P60 | held in 2 | held in 1 | held in 1 | held in 4 | held in 1 |  |
| P61 | held in 2 | **broken** by 128 | held in 1 | **broken** by 162 | held in 1 | 162 |
| P62 | held in 1 | held in 1 | held in 2 | held in 1 | held in 1 |  |
| P63 | held in 1 | held in 4 | held in 2 | held in 3 | held in 68 | 37 |
| P64 | held in 131 | **broken** by 130 | not checked | held in 1 | **broken** by 190 | 190 |
| P65 | not checked | **broken** by 88: `botched-certificates` 7310030 | held in 1, for certificates only | held in 1, for a node with no certificate. The package was not checked | not checked |  |
| P66 | held in 134 | **broken** by 129 | held in 63 | **broken** by 164 | **failed,** probably by the judge's fault: a second `invite` left out a member who had just got paper. `storm` 3107255 |  |
| P67 | held in 134 | **broken** by 130 | not checked | held in 1 | not checked |  |
| P68 | held in 134 | **broken** by 64, 129 | held in 63 | **broken** by 165 | held in 68 |  |
| P69 | held in 131 | held in 86 | held in 59 | **broken** by 167 | held in 67 |  |
| P70 | held in 1 | held in 1 | held in 2 | **broken** by 163 | held in 1 | 170 |
| P71 | not checked | **broken** by 125 | not checked | held in 2 | held in 5 |  |
| P72 | not checked | **broken** by 124 | not checked | **broken** by 58, 124 | held in 4 | 58, 124 |
| P73 | not checked | held in part | not checked | held in 1 | held in 4 |  |
| P74 | not checked | **broken** by 121 | not checked | held in 1 | held in 2 |  |
| P75 | not checked | **broken** by 126, as delay | not checked | **broken** by 168 | held in 7 |  |
| P76 | held in 1 | held in 1 | held in 2 | **broken** by 147 | held in 1 | 147 |
| P77 | held in 131 | **broken** by 127 | held in 1 | held in 1 | held in 67 |  |
| P78 | held in 125 | **broken** by 127 | held in 1 | held in 1 | held in 15 |  |
| P79 | held in 131 | **broken** by 122, as delay | held in 59 | **broken** by 167 | held in 67 |  |
| P80 | held in 87 | held in 63 | held in 37 | held in 79 | held in 42 |  |
| P81 | held in 131 | held in 86 | held in 59 | held in 117 | held in 67 |  |

## Earlier checks

`checker/play meetings federation` plays rounds with up to 60 constituencies, rules, embargoes and paper. None gave a wrong answer or decrypted anything early.
On an overloaded host some were late, and three rounds lost 27, 253 and 61 timely ballots. Remixes were slow, which is [mended](remix.md#many-tracks-at-once). [The journal](checking-constituencies.md) has each run.

`checker/play mixtures remix` plays these rounds. They ran on the release build of `9e63eea`, on three to nine cores of a busy host.
One failed, one missed a bound, and one passed only under a looser rule. None covered the first half of promise 9, ten times the capacity. [The journal](checking-version-3.md) has each run, and the three findings.

| `checker/play` | seeds | inputs | receipts: p99 | verdict |
|---|---|---|---|---|
| `flooded-at-cutoff`: browsers, every flood, a liar, a pause and a restored node | 810471, 608472 | 3,200 | 1.05, 1.02 s | Passed, but only once the bound for browsers was 1.5 s. |
| `browsers-in-a-blackout`: all nodes die over the cutoff, with `auto_extend` | 686133, 883039 | 2,600 | 24, 27 s | Passed. No bound on receipts applies in the outage. |
| `quiet-losses`: three disks lost on an idle board, then three other nodes | 310844, 287804 | 520 | 0.40, 0.36 s | **Failed:** for half a second after a pause, a node said that it was ready. That is mended since. |
| `quiet-without-cause`: an early blackout and three liars move no cutoff | 500664 | 5 | 0.54 s | Passed. |
| `rejoin-after-the-seal`: three silent, and a fourth restored mid-mix | 813514, 858529 | 8,000 | 1.62, 0.57 s | The first **missed the bounds on receipts** on three shared cores, and kept them on six. |
| `liars-and-lost-disks`: two liars, five faults, comments apart | 293809, 679391 | 50,000 | 0.48, 0.47 s | Passed. Both liars were named, and their calls for a remix came to nothing. |
| `remix --submissions 20000`, with the real wait | 310571 | 20,000 | 0.35 s | Passed. The remix came 11 minutes after the loss. |

### Larger rounds

These were last played on **version 2,** on the release build of `3506baa`, each once, on 30 cores of one host. All passed, with the rules on delay.
Seeds 9264 and 70733 [had failed](checking-the-promises.md) before fixes to the system. For 9264 a rule was narrowed too: an equivocator must be named only if both offers were seen before the ending. The other seeds were new.

| `checker/play` | seed | seal | receipts: p99, slowest | also |
|---|---|---|---|---|
| `crashes`: 200,000 submissions, 15 faults | 80101 | 0.7 s | 0.40 s, 1.10 s | |
| `liars`: 200,000 | 9264 | 0.1 s | 0.41 s, 0.61 s | All three were named. One was exposed for two offers. |
| `liars`: 200,000 | 80103 | 0.1 s | 0.41 s, 0.59 s | The same. |
| `two-rounds`: 200,000, with two liars and five faults | 80102 | 6.1 s | 0.41 s, 0.69 s | Both liars were named. |
| the round beside it: 100,000, comments apart | | 6.1 s | 0.73 s, 1.25 s | The same. It was open while the first one mixed. |
| `four-restored`: 200,000 | 80104 | 0.1 s | 1.29 s, 2.31 s | With four nodes away, no bound on receipts applies until they are back. |
| `deadlines`: 20 rounds, four at a time | 80105 | | | Up to 1,000 ballots a second at the cutoff. |
| `federation`: three rounds and 4,100 commands, 21 faults | 70733, 80106 | | | 12 and 11 ballots lost a race to a later change, and were refused. |

In the rehearsals, no good ballot that was begun 10 ms or more before the cutoff missed it.
A seed fixes the faults and the ballots but not the timing, so one pass does not prove that a race is gone.
A run that passes leaves no record.

### Power loss

Two rounds of 200,000 submissions ran on eleven one-core machines, with power cuts that drop unsynced writes. They used the build of `373065f`,
which is **older than the last fixes**. In both, every client had an answer, every receipt was in the record, and the result was exact. Every
member who began before the cutoff had an input, and each node afterwards served the same record.

| round | power cuts: of one node, three, all eleven | when all eleven were cut | slowest receipt | verified after |
|---|---|---|---|---|
| comments together | 4, 3, 5 | three times in the window, in the mix, and after the result | 5.2 s | 51 s |
| comments apart, 20 ms between nodes, slower disks | 1, 3, 11 | before the opening, four times in the window, at the cutoff, and five times in the mixes | 7.1 s | 99 s |

Version 3 (`66c45d2`), which keeps its inputs on disk, played one such round on eleven 2-core machines with 100 Mbit/s links, judged by the rehearsal alone. Four single servers lost power,
and all eleven nodes three times: once in the window and twice after the cutoff. Every client had an answer, every receipt was in the record, and it was verified after 92 s.
**1,273 ballots of the last 1.1 s were refused as closed.** The closing surge was 15,000 a second, far more than such links carry, and a server lost power at the cutoff.

On other machines the checker sees only the shuffles that reached the board. None of those was a server's second, and nobody was blamed or exposed.

### What is open

[The README](../docs/known-issues.md) lists every open bug. Those that bear most on the rules below:

- **Promise 9 rests on [measurements](../docs/benchmarks.md#members-with-browsers),** and [a faster flood from members' own addresses](../docs/security.md#what-parmix-does-not-protect-against) would break it.
- **Overload breaks promises 4 and 7.** Far past capacity, [not everyone has an answer within a minute](the-drain.md#what-failed), and
  ballots begun in time [miss the cutoff](bugs/bug-27-overload-at-the-cutoff.md) if the overload outlasts `auto_extend`, or if that is off.
- **The bounds on delay are for nodes that are near each other.** They were measured to hold 40 ms apart, and [were missed from 100 to 200 ms](bugs/bug-94-distant-nodes.md).
- **A server has lost blobs of [32 tracks pursued at a time](remix.md#many-tracks-at-once),** and 64 MiB of them. A loss beyond that takes several waits of ten minutes, and until the last a new auditor cannot verify the result. [Liars can add waits too](bugs/bug-40-remixes-in-turn.md), so "two waits at most" is not kept.
- **Some lies [cannot be named](late-lies.md#what-cannot-be-named).** The checker excuses an offer that came after the ending, missed the board or was withheld.
  It fails a run in which a false offer was still being checked at the end.
- Three scenarios go beyond T, and failed when last played: `too-many-liars` gets a false result served, which verifiers refuse; `wiped-in-turn` makes servers
  compute lost shuffles again; and `left-waiting` never seals, so the checker cannot find the receipted ballots.
