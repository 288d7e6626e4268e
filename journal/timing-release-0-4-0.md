# Timing release 0.4.0

2027-01-08. In force. It follows [allocators-and-receipts](allocators-and-receipts.md).

Release 0.3.0 (`3abadb8a`) and `9d30f1da` played the same files in three turns, each with new seeds, on a 32-core AMD EPYC with 128 GiB and no IFMA. Every round was judged. **No ballot was lost, and no cutoff moved.**
Each cell gives the turns in order. **Only the third turn had a quiet host for both builds.** Other tenants withheld 1,230, 568 and 6 s of CPU from 0.3.0, and 1,205, 12 and 5 s from version 4, so the second turn's ratios flatter it.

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

The meeting's targets are for the worst of 20 rounds. We played three of each near case and two of each distant one, all with version 4.

| a meeting of 15,000 | verified, from the close | from the cutoff | target | receipts at p99; the target is 1 s |
|---|---|---|---|---|
| no delay between nodes, the busiest cut off silently | 6.66, 6.24, 6.26 s | 1.66, 1.24, 1.26 s | 1.2 s, **missed** | 937, 928, 935 ms, met |
| the same, three cut off | 6.87, 6.39, 6.50 s | 1.87, 1.39, 1.50 s | 2 s, met | 1,037, 967, 1,008 ms, **missed** |
| 2-core servers 40 ms apart, the busiest cut off | 10.1, 8.79 s | 5.12, 3.79 s | 2.5 s, **missed** | 1,060, 1,042 ms, **missed** |
| the same, three cut off | 10.2, 9.07 s | 5.24, 4.07 s | 4 s, **missed** | 1,104, 1,103 ms, **missed** |

These play the same cases, with other seeds. The second also plays an undivided round.

    bench/waits.py large --pace 0.7 --old ../0.3.0/target/release
    bench/waits.py constituencies --pace 0.3 --old ../0.3.0/target/release
    ulimit -n $(ulimit -Hn); bench/waits.py meeting far-meeting

## What they show

- **The quiet turn confirms [the single pairs before](timing-version-4-again.md):** 1.6 times as fast at 500,000, and 2.3 with constituencies. Mixing takes as much CPU as in 0.3.0.
- **Receipts in the large round's surge are half as slow again as 0.3.0's,** even on a quiet host.
- **Receipts of over a second with constituencies have come only when the host withheld CPU.** Without that they took 268 and 307 ms at p99. With it both builds fell behind, and version 4 five times as far.
  That fits threads that wait for a shared heap, and also an intake that takes over twice the CPU. We did not tell the two apart.

Time ran out before uneven servers, long comments, an auditor who starts late, a series and a waiting register. The large rounds' windows were shortened, which leaves early work less time and makes intake heavier.

## The runs

    case,build,seed,exit,inputs,lost,extended_s,close_to_seal_s,close_to_result_s,close_to_verified_s,cutoff_to_seal_s,cutoff_to_result_s,cutoff_to_verified_s,mixing_cpu_s,window_cpu_s,auditor_cpu_s,receipt_p99_ms,last_receipt_p99_ms,peak_rss_mib
    large,old,61401,0,500000,0,0,0.051,112,113,0.051,112,113,2707,622,379,184,171,1772
    400-constituencies,old,61411,0,200000,0,0,0.063,146,154,0.063,146,154,2721,221,286,1029,163,1050
    large,new,61401,0,500000,0,0,10.1,91.5,92.5,0.071,81.5,82.5,2805,1544,383,396,531,1011
    400-constituencies,new,61411,0,200000,0,0,10,67.6,69.6,0.048,57.6,59.6,1571,542,211,5007,322,570
    meeting-cut,new,61421,0,15000,0,0,5.03,6.59,6.66,0.025,1.59,1.66,17.9,96.6,3.93,937,956,131
    meeting-three-cut,new,61431,0,15000,0,0,5.03,6.76,6.87,0.031,1.76,1.87,17.9,96.8,3.98,1037,976,133
    far-meeting-cut,new,61441,0,15000,0,0,5.11,9.85,10.1,0.112,4.85,5.12,16.6,86.1,3.73,1060,1115,132
    far-meeting-three-cut,new,61451,0,15000,0,0,5.11,9.97,10.2,0.11,4.97,5.24,16.6,85.1,3.71,1104,1119,130
    large,old,61402,0,500000,0,0,0.053,113,114,0.053,113,114,2673,615,366,177,162,1758
    400-constituencies,old,61412,0,200000,0,0,0.053,121,127,0.053,121,127,2545,214,271,377,166,1011
    large,new,61402,0,500000,0,0,10,64.9,65.8,0.028,54.9,55.8,2351,1469,329,237,275,994
    400-constituencies,new,61412,0,200000,0,0,10,50.2,51.8,0.047,40.2,41.8,1229,397,172,307,406,564
    meeting-cut,new,61422,0,15000,0,0,5.03,6.16,6.24,0.033,1.16,1.24,13.3,78.7,2.92,928,948,136
    meeting-three-cut,new,61432,0,15000,0,0,5.02,6.31,6.39,0.024,1.31,1.39,14.6,81.2,3.18,967,990,130
    far-meeting-cut,new,61442,0,15000,0,0,5.11,8.62,8.79,0.113,3.62,3.79,11.3,75.1,2.93,1042,1063,129
    far-meeting-three-cut,new,61452,0,15000,0,0,5.11,8.87,9.07,0.108,3.87,4.07,10.5,72,2.66,1103,1097,125
    large,old,61403,0,500000,0,0,0.047,81.2,82.4,0.047,81.2,82.4,2136,499,300,155,164,1765
    400-constituencies,old,61413,0,200000,0,0,0.048,93.8,99.2,0.048,93.8,99.2,2031,170,221,203,152,1016
    large,new,61403,0,500000,0,0,10,61.4,62.3,0.024,51.4,52.3,2126,1267,303,233,249,1000
    400-constituencies,new,61413,0,200000,0,0,10,50.7,52.4,0.034,40.7,42.4,1221,384,169,268,174,556
    meeting-cut,new,61423,0,15000,0,0,5.03,6.2,6.26,0.025,1.2,1.26,14,84.7,2.93,935,952,139
    meeting-three-cut,new,61433,0,15000,0,0,5.04,6.4,6.5,0.039,1.4,1.5,13.8,83.8,3.06,1008,956,132
