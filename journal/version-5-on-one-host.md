# Timing against 0.5.0 on one host: every target for speed is missed

2027-01-10. In force.

Release 0.5.0 (`44c34d58`) and today's tree played the same requests in three turns, 0.5.0 first, with new seeds in each turn. Each build used its own lab.
The host was a virtual machine with 32 cores of an AMD EPYC, 128 GiB and no IFMA. The nodes, the clients and the auditor shared it. Nodes were 40 ms apart.

Of 21 rehearsals, 16 exited with 0, **two were void, and three were stopped with no verdict.** Those five are all of today's tree.
The 18 that were judged published a result, broke no promise, lost no ballot and made no shuffle twice.

## Beside the targets

Each cell gives the turns in order. A figure in brackets is of a void run, and counts for nothing.

| | 0.5.0 | now | target | |
|---|---|---|---|---|
| **1.** 200,000 in 400 constituencies: cutoff to verified | 48.8, 50.9, 52.3 s | 50.3, 46.5, 47.7 s | 2.5 times as fast | **missed:** 0.97, 1.09, 1.10 |
| the nodes' CPU after the cutoff | 1,033, 1,071, 1,118 s | 886, 818, 825 s | half | **missed:** 0.86, 0.76, 0.74 |
| the auditor's CPU | 181, 189, 194 s | 160, 150, 157 s | two fifths | **missed:** 0.88, 0.79, 0.81 |
| **2.** A meeting of 15,000, the busiest silent: cutoff to verified | 3.75, 3.82, 4.06 s | (3.51), (3.69), 3.61 s | 1.5 s | **missed** |
| receipts at p99 | 1,058, 1,075, 1,057 ms | (1,420), (1,458), 1,247 ms | 800 ms | **missed, and slower than 0.5.0** |
| **3.** 2,200 browsers a second, three silent: receipts at p99 | 6.2, 4.6, 10.4 s | 2.05, 2.02, 1.78 s | 1.4 s | **missed** |
| the worst receipt | 16.5, 13.0, 17.6 s | 4.43, 4.48, 3.23 s | 2 s | **missed** |
| **4.** 20,000 in 1,000 constituencies, on 7 cores | not run | stopped after 120, 128, 129 s in all | 60 s from the cutoff | **missed** |
| shuffles made twice with no fault, in row 1 | none | none | under 1% | met |
| timely ballots lost, in rows 1 to 3 | none | none | none | met |

The targets for CPU are missed in rows 2 and 3 too.

- **Row 1 gains about a tenth at best.** The two builds' ranges overlap, through the turn in which the host withheld most.
- **In a meeting the median receipt is quicker, and the slowest are slower:** 324 ms against about 590, but 1.6 s at worst against 1.2. The two void runs point the same way.
- **Today's lab was late in pressing Cast in every meeting,** by 59, 50 and 35 ms at p99, against 2 to 3 ms with 0.5.0. The limit is 50. It was so on a quiet host too, and we did not find the cause. That lateness is in the receipts' times.
- **Row 3 gains most.** Receipts at p99 are 2.3 to 5.9 times as quick, and a member makes 2.7 or 2.8 connections in place of 12 to 17. In its third turn, 0.5.0 moved the cutoff by 20 s. No other judged run moved it.
- **Row 4 never reached the lab's own check of the record.** Its last line was "Mixing", so either the nodes or the auditor had not finished.
  The time limit also covers the set-up, which we did not time, and 20 s until the cutoff. We estimate that 90 s or more had passed since the cutoff. No answer was checked.
  [An earlier run](bugs/bug-913-a-queue-is-no-lateness.md) took 85.5 s on four cores with IFMA.

## Every run

The nodes' CPU is `server_cpu_s`, from the manifest's cutoff to the result, and early CPU is `early_cpu_s`. Lateness is `send_lag_ms` at p99.

| row | seed | build | exit | cutoff to verified, s | nodes' CPU, s | early CPU, s | auditor's CPU, s | made twice | receipts: p50; p99; worst, ms | lateness, ms | connections a member | lost | void |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 73111 | 0.5.0 | 0 | 48.78 | 1,033 | 203 | 180.7 | 0 | 521; 1,502; 3,748 | 30 | | 0 | no |
| 1 | 73111 | now | 0 | 50.33 | 886 | 163 | 159.5 | 0 | 6,446; 8,139; 14,060 | 1,100 | | 0 | no |
| 1 | 73121 | 0.5.0 | 0 | 50.87 | 1,071 | 223 | 189.3 | 0 | 2,947; 8,059; 13,920 | 185 | | 0 | no |
| 1 | 73121 | now | 0 | 46.51 | 818 | 167 | 150.4 | 0 | 303; 462; 613 | 9 | | 0 | no |
| 1 | 73131 | 0.5.0 | 0 | 52.33 | 1,118 | 232 | 194.1 | 0 | 4,193; 9,207; 14,940 | 285 | | 0 | no |
| 1 | 73131 | now | 0 | 47.69 | 825 | 172 | 157.1 | 0 | 418; 745; 842 | 69 | | 0 | no |
| 2 | 73112 | 0.5.0 | 0 | 3.75 | 10.1 | 0 | 2.48 | 0 | 570; 1,058; 1,184 | 2 | 7.27 | 0 | no |
| 2 | 73112 | now | **5** | 3.51 | 9.8 | 0 | 2.82 | 0 | 335; 1,420; 1,775 | 59 | 2.07 | 0 | **yes** |
| 2 | 73122 | 0.5.0 | 0 | 3.82 | 11.7 | 0 | 2.94 | 0 | 589; 1,075; 1,138 | 3 | 7.41 | 0 | no |
| 2 | 73122 | now | **5** | 3.69 | 10.8 | 0 | 2.90 | 0 | 336; 1,458; 1,654 | 50 | 2.09 | 0 | **yes** |
| 2 | 73132 | 0.5.0 | 0 | 4.06 | 12.1 | 0 | 2.95 | 0 | 590; 1,057; 1,179 | 3 | 7.34 | 0 | no |
| 2 | 73132 | now | 0 | 3.61 | 9.4 | 0 | 2.62 | 0 | 324; 1,247; 1,597 | 35 | 1.98 | 0 | no |
| 3 | 73113 | 0.5.0 | 0 | 38.27 | 199 | 0 | 28.1 | 0 | 550; 6,207; 16,450 | 2 | 14.0 | 0 | no |
| 3 | 73113 | now | 0 | 24.46 | 124 | 0 | 22.7 | 0 | 512; 2,050; 4,427 | 4 | 2.78 | 0 | no |
| 3 | 73123 | 0.5.0 | 0 | 26.98 | 139 | 0 | 25.7 | 0 | 518; 4,619; 13,030 | 2 | 12.1 | 0 | no |
| 3 | 73123 | now | 0 | 26.00 | 128 | 0 | 23.3 | 0 | 511; 2,018; 4,484 | 6 | 2.82 | 0 | no |
| 3 | 73133 | 0.5.0 | 0 | 30.23 | 161 | 0 | 25.6 | 0 | 764; 10,410; 17,600 | 5 | 16.9 | 0 | no |
| 3 | 73133 | now | 0 | 23.50 | 116 | 0 | 22.7 | 0 | 491; 1,776; 3,227 | 4 | 2.66 | 0 | no |
| 4 | 73114 | now | **124,** stopped at 120 s | none | | | | | | | | unknown | |
| 4 | 73124 | now | **124,** stopped at 128 s | none | | | | | | | | unknown | |
| 4 | 73134 | now | **124,** stopped at 129 s | none | | | | | | | | unknown | |

The machine's cores waited for their host for 38, 19 and 78 s in the turns of 0.5.0, and for **275,** 41 and 14 s in those of today's tree. Each turn used about 3,000 s of CPU.
We do not know in which rows those waits fell. They may explain the slow receipts of today's first run of row 1.

## The commands

    cargo build --release --locked --package parmix-cli --package parmix-lab    # in each checkout

    FAR="--node-round-trip-ms 40 --seed $SEED"
    FULL="--apart --full-comments --auto-extend-s 1800"
    parmix-lab workload 1 $FAR $FULL -n 200000 --window-s 22.5 --idle-s 9 --surge-s 4.5 --constituencies 400 --by-constituency
    parmix-lab workload 2 $FAR --meeting --round-trip-ms 120 --server-cores 2,2,2,2,2,2,2,2,2 --faults cut-busiest
    parmix-lab workload 3 $FAR $FULL -n 35200 --window-s 16 --last-ms 0 --steady --browsers --think-s 8 \
        --busiest-first --round-trip-ms 270 --server-cores 1,1,1,1,1,1,1,1,1
    for i in 0 1 2; do echo '{"after":"open","at_ms":4000,"server":'$i',"do":"cut"}'; done >3/faults.jsonl
    parmix-lab workload 4 $FAR -n 20000 --comment-bytes 0 --constituencies 1000 --by-constituency

    timeout -k 3 $LIMIT parmix-lab rehearse $ROW --out out --no-mirror --no-receipts

Row 4 ran under `taskset`, on the first seven cores. The limits were 170, 80 and 150 s for rows 1 to 3, which none reached. Row 4 had what was left of 370 s for the turn.

## What the runs do not show

- **Row 3 is not the target's vote,** which has 200,000 members in five minutes. This one is at the peak for all of its 16 s, with three servers silent for the last 12, and members think for 8 s in place of 30.
  So its p99 is harsher, and 0.5.0 did far worse here than the 1.75 s and 6.0 s that it gave there. Today's p99 in the whole vote is unknown.
- Row 1 has the short window behind the earlier 42 s, but those runs had no delay between nodes. Its ballots come at 21,000 a second, on cores that the clients share, so its receipts are no measure of intake.
- The meeting is the lab's own: one motion, and no comments. Today's tree has only one valid run of it.
- How long row 4 takes, or whether it ends at all on this processor.
- Connections in a healthy vote, where the target is 1.2. Both rows with browsers have silent servers.
- Which change gained what, or where the time goes. We took no profile, and kept no logs.
- IFMA, separate machines, mirrors, liars, or millions of ballots. The two labs' browsers differ, as the pages do.
