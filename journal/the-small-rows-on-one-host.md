# Timing against 0.5.0 on one host again: quicker in rows 1 to 3, and every target for speed is still missed

2027-01-10. In force.

This repeats [the earlier timing](version-5-on-one-host.md) on a later tree. Release 0.5.0 (`44c34d58`) and that tree played three turns, 0.5.0 first, with new seeds in each turn that both shared. Each build used its own lab.
The host was a virtual machine with 32 cores of an AMD EPYC (family 25, model 1), 128 GiB and no IFMA. The nodes, the clients and the auditor shared it. Nodes were 40 ms apart.

Of 21 rehearsals, 18 exited with 0, none of them void, and **three were stopped with no verdict:** all of row 4.
The 18 published a result, broke no promise, lost no timely ballot and made no shuffle twice.

## Beside the targets

Each cell gives the turns in order. The worst turn decides. Rows keep their earlier numbers.

| | 0.5.0 | now | target | |
|---|---|---|---|---|
| **2.** A meeting of 15,000, the busiest silent: receipts at p99 | 1,040, 1,045, 1,041 ms | 789, 792, 804 ms | 800 ms | **missed** by 4 ms, in one turn |
| cutoff to verified | 4.06, 3.85, 3.53 s | 2.37, 2.22, 2.51 s | 1.5 s | **missed** |
| **3.** 2,200 browsers a second, three silent: receipts at p99 | 7.8, 6.6, 10.6 s | 1.68, 1.64, 1.67 s | 1.4 s | **missed** |
| the worst receipt | 16.8, 16.6, 17.2 s | 2.41, 2.49, 2.25 s | 2 s | **missed** |
| **1.** 200,000 in 400 constituencies: cutoff to verified | 49.3, 49.5, 51.0 s | 35.7, 35.1, 34.6 s | 2.5 times as fast | **missed:** 1.38, 1.41, 1.47 |
| the nodes' CPU after the cutoff | 1,058, 1,047, 1,085 s | 842, 839, 828 s | half | **missed:** 0.80, 0.80, 0.76 |
| the auditor's CPU | 184, 185, 188 s | 147, 147, 145 s | two fifths | **missed:** 0.80, 0.79, 0.77 |
| **4.** 20,000 in 1,000 constituencies, on 7 cores | not run | stopped after 150 s in all, three times | 60 s from the cutoff | **not met:** no figure |
| shuffles made twice with no fault, in row 1 | none | none | under 1% | met |
| timely ballots lost, in rows 1 to 3 | none | none | none | met |

The targets for CPU are missed in rows 2 and 3 too.

- **The meeting's slowest receipts are now quicker than in 0.5.0,** where they were slower. The lab is late by 4 to 7 ms at p99, where it was late by 35 to 59.
- **Half of row 1's gain is the auditor's.** It ends 0.7 to 1.0 s after the result, against about 8 s. The result itself comes 1.20 to 1.26 times as soon.
- **Row 4 got further than before.** Each run was past "Mixing" and at "Verifying", the lab's own check after the round, when the limit stopped it. The lab had written no summary, so we have no time, and no answer was checked.
- In its third turn of row 3, 0.5.0 moved the cutoff by 20 s, and sealed 35,201 inputs in place of 35,200. No other judged run moved it.

## Every run

The nodes' CPU is `server_cpu_s`, from the manifest's cutoff to the result. The two times are from the final cutoff. Lateness is `send_lag_ms` at p99, and lost is `left_out_in_time`.

| row | seed | build | exit | to result, s | to verified, s | nodes' CPU, s | early CPU, s | auditor's CPU, s | receipts: p50; p99; worst, ms | lateness, ms | connections a member | lost | void |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 | 91212 | 0.5.0 | 0 | 3.85 | 4.06 | 10.7 | 0 | 2.84 | 570; 1,040; 1,104 | 2 | 7.29 | 0 | no |
| 2 | 91212 | now | 0 | 2.19 | 2.37 | 9.6 | 0 | 2.72 | 308; 789; 910 | 4 | 1.52 | 0 | no |
| 2 | 91222 | 0.5.0 | 0 | 3.69 | 3.85 | 11.4 | 0 | 2.83 | 590; 1,045; 1,103 | 2 | 7.42 | 0 | no |
| 2 | 91222 | now | 0 | 2.01 | 2.22 | 8.6 | 0 | 2.48 | 307; 792; 913 | 7 | 1.55 | 0 | no |
| 2 | 91232 | 0.5.0 | 0 | 3.37 | 3.53 | 9.9 | 0 | 2.54 | 572; 1,041; 1,085 | 2 | 7.34 | 0 | no |
| 2 | 91232 | now | 0 | 2.28 | 2.51 | 10.1 | 0 | 2.79 | 311; 804; 913 | 5 | 1.53 | 0 | no |
| 3 | 91213 | 0.5.0 | 0 | 27.11 | 27.39 | 139 | 0 | 26.8 | 546; 7,814; 16,805 | 2 | 14.9 | 0 | no |
| 3 | 91213 | now | 0 | 21.28 | 21.48 | 110 | 0 | 22.5 | 477; 1,675; 2,409 | 2 | 2.53 | 0 | no |
| 3 | 91223 | 0.5.0 | 0 | 29.40 | 29.67 | 151 | 0 | 26.2 | 551; 6,583; 16,589 | 2 | 14.1 | 0 | no |
| 3 | 91223 | now | 0 | 19.17 | 19.41 | 99 | 0 | 20.7 | 471; 1,640; 2,488 | 2 | 2.49 | 0 | no |
| 3 | 91233 | 0.5.0 | 0 | 28.07 | 28.46 | 150 | 0 | 25.9 | 759; 10,571; 17,168 | 2 | 17.3 | 0 | no |
| 3 | 91233 | now | 0 | 21.48 | 21.62 | 111 | 0 | 22.4 | 479; 1,671; 2,248 | 2 | 2.58 | 0 | no |
| 1 | 91211 | 0.5.0 | 0 | 41.72 | 49.35 | 1,058 | 213 | 183.8 | 2,829; 7,362; 12,759 | 226 | | 0 | no |
| 1 | 91211 | now | 0 | 34.62 | 35.66 | 842 | 173 | 147.3 | 245; 333; 388 | 8 | | 0 | no |
| 1 | 91221 | 0.5.0 | 0 | 41.31 | 49.54 | 1,047 | 225 | 185.0 | 2,686; 7,745; 13,073 | 163 | | 0 | no |
| 1 | 91221 | now | 0 | 34.43 | 35.12 | 839 | 170 | 146.9 | 240; 327; 367 | 5 | | 0 | no |
| 1 | 91231 | 0.5.0 | 0 | 42.72 | 51.04 | 1,085 | 220 | 188.0 | 2,676; 7,427; 12,232 | 195 | | 0 | no |
| 1 | 91231 | now | 0 | 33.97 | 34.63 | 828 | 166 | 145.4 | 250; 376; 439 | 5 | | 0 | no |
| 4 | 91214 | now | **124,** stopped at 150 s | | | | | | | | | unknown | unknown |
| 4 | 91224 | now | **124,** stopped at 150 s | | | | | | | | | unknown | unknown |
| 4 | 91234 | now | **124,** stopped at 150 s | | | | | | | | | unknown | unknown |

The machine's cores waited for their host for 9, 12 and 31 s in the turns of 0.5.0, and for 11, 11 and 6 s in the others. Each turn used about 3,000 s of CPU.

## The commands

    cargo build --release --locked --package parmix-cli --package parmix-lab    # in each checkout

    FAR="--node-round-trip-ms 40 --seed $SEED"
    FULL="--apart --full-comments --auto-extend-s 1800"
    parmix-lab workload 2 $FAR --meeting --round-trip-ms 120 --server-cores 2,2,2,2,2,2,2,2,2 --faults cut-busiest
    parmix-lab workload 3 $FAR $FULL -n 35200 --window-s 16 --last-ms 0 --steady --browsers --think-s 8 \
        --busiest-first --round-trip-ms 270 --server-cores 1,1,1,1,1,1,1,1,1
    for i in 0 1 2; do echo '{"after":"open","at_ms":4000,"server":'$i',"do":"cut"}'; done >3/faults.jsonl
    parmix-lab workload 1 $FAR $FULL -n 200000 --window-s 22.5 --idle-s 9 --surge-s 4.5 --constituencies 400 --by-constituency
    parmix-lab workload 4 $FAR -n 20000 --comment-bytes 0 --constituencies 1000 --by-constituency

    timeout -k 3 $LIMIT parmix-lab rehearse $ROW --out out --no-mirror --no-receipts

The rows ran in that order, with limits of 80, 150, 170 and 150 s. Row 4 ran under `taskset`, on the first seven cores.

## What the runs do not show

- **How long row 4 takes from the cutoff, or whether its result is right.** Its limit also covers the set-up, the vote and the lab's check. Next time, allow 300 s and keep the logs.
- **Row 3 is not the target's vote** of 200,000 in five minutes. It is at the peak for all of its 16 s, with three servers silent for the last 12, so its p99 is harsher.
- Row 1's ballots come in a short window, on cores that the clients share, so its receipts are no measure of intake. The meeting has one motion, and no comments.
- Connections in a healthy vote, where the target is 1.2. Both rows with browsers have silent servers.
- Which change gained what. We took no profile, and the earlier tree did not run in turn with this one. The two labs' browsers differ, as the pages do.
- IFMA, separate machines, mirrors, liars, or millions of ballots.
