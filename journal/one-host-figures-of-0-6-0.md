# 0.6.0 against 0.5.0 on one host: quicker in every row that both finished, and every target for speed is missed

2027-01-10. In force.

Release 0.5.0 (`44c34d58`) and the release's tree played two sittings of three turns, 0.5.0 first, with a new seed in each turn that both shared. Each build used its own lab.
Each sitting had a fresh virtual machine with 32 cores of an AMD EPYC (family 25, model 1), 128 GiB, no IFMA, and 20,000 files a process.
The first sitting's tree lacks the mend of bug 1251, and the second's has it.

Of 61 rehearsals, 40 exited with 0, **13 were void,** all of 0.6.0, and **8 were stopped with no verdict,** all of 0.5.0.
The 53 that were judged published a result, broke no promise, lost no timely ballot, left no request unanswered and made no shuffle twice.

## Beside the targets

Each cell gives the turns in order, and the worst decides. A star marks a void run.

| | 0.5.0 | 0.6.0 | target | |
|---|---|---|---|---|
| A meeting of 15,000, the busiest silent: p99, ms | 1,090, 1,039, 1,038 | 884, 799, 796 | 800 | **missed** in one turn |
| cutoff to verified, s | 4.26, 3.59, 4.04 | 2.26, 2.14, 2.23 | 1.5 | **missed** |
| 20,000 in 1,000 constituencies, on 7 cores: cutoff to verified, s | stopped at 190 s in all | 87.0, 82.6, 86.2 | 60 | **missed** |
| Browsers a second with all ports on one core, and p99 under 1 s | 350 in each turn; 450 in none | 700 in one turn; 950 in none | 1,750 | **missed** |
| counted a second, from a burst of 12 s until the backlog is gone | at 700: 377, 346, 386 | at 1,800: 891, 1,000, 953 | four fifths of capacity | only of the lower capacity that we found |
| the same, from a burst of 2 s | not run | at 9,000: 971\*, 1,060, 1,007 | the same | the same |
| Connections a member, with no fault | at 350: 5.25, 5.24, 5.26 | at 700: 4.99\*, 1.99, 1.73 | 1.2 | **not shown:** the ports were at their limit |
| Five of eleven silent for two minutes: its end to the last answer, s | one try, stopped at 372 s in all | 21.4, 22.2, 22.7 | 15 | **missed** |
| 2,200 phones a second, three silent: p99, s | 19.3, 11.8, 9.6 | 1.74, 1.73, 1.91 | 1.4 | **missed** |
| the worst receipt, s | 22.3, 17.8, 17.3 | 3.68, 2.42, 2.70 | 2 | **missed** |
| 200,000 in 400 constituencies | not run | not run | 2.5 times as fast | [an earlier tree](the-small-rows-on-one-host.md) gave 1.4 |
| All nine at a tenth of the time for 30 s | not run | not run | 30 s | |

After the outage, about 18,200 phones got receipts: half within 6.0, 6.2 and 6.2 s, and 99% within 13.4, 14.0 and 13.5 s.

## Every run

Lateness is `send_lag_ms` at p99. "Moved" is how far the cutoff moved. CPU is `server_cpu_s` and `auditor_cpu_s`. Exit 5 is a void run: the lab pressed Cast late, or, at 1,750, ran out of files.

| row | build | turn | exit | receipts: p50; p99; worst, ms | lateness, ms | connections | moved, s | cutoff to verified, s | CPU: nodes; auditor, s |
|---|---|---|---|---|---|---|---|---|---|
| meeting | 0.5.0 | 1 | 0 | 549; 1,090; 1,168 | 2.55 | 7.29 | 0 | 4.26 | 12.7; 2.95 |
| meeting | 0.5.0 | 2 | 0 | 600; 1,039; 1,090 | 2.25 | 7.38 | 0 | 3.59 | 9.93; 2.7 |
| meeting | 0.5.0 | 3 | 0 | 596; 1,038; 1,090 | 2.31 | 7.37 | 0 | 4.04 | 12; 2.99 |
| meeting | 0.6.0 | 1 | 0 | 318; 884; 1,048 | 5.5 | 1.53 | 0 | 2.26 | 8.09; 2.63 |
| meeting | 0.6.0 | 2 | 0 | 310; 799; 913 | 5.79 | 1.54 | 0 | 2.14 | 8.11; 2.48 |
| meeting | 0.6.0 | 3 | 0 | 309; 796; 914 | 4.29 | 1.54 | 0 | 2.23 | 8.61; 2.46 |
| thousand | 0.5.0 | 1 | **stopped** at 190 s, while mixing | | | | | | |
| thousand | 0.5.0 | 2 | **stopped** at 190 s, while mixing | | | | | | |
| thousand | 0.5.0 | 3 | **stopped** at 190 s, while mixing | | | | | | |
| thousand | 0.6.0 | 1 | 0 | 184; 289; 330 | 8.77 |  | 0 | 87.0 | 416; 44.6 |
| thousand | 0.6.0 | 2 | 0 | 177; 256; 303 | 4.27 |  | 0 | 82.6 | 385; 42.5 |
| thousand | 0.6.0 | 3 | 0 | 182; 278; 346 | 5.22 |  | 0 | 86.2 | 402; 45.7 |
| silent | 0.5.0 | 1 | 0 | 3,042; 19,276; 22,310 | 12.4 | 24.9 | 20 | 36.5 | 201; 26.4 |
| silent | 0.5.0 | 2 | 0 | 815; 11,826; 17,785 | 5.4 | 18.5 | 20 | 28.9 | 152; 26.9 |
| silent | 0.5.0 | 3 | 0 | 762; 9,649; 17,338 | 3.57 | 17.3 | 20 | 27.7 | 148; 24 |
| silent | 0.6.0 | 1 | 0 | 475; 1,740; 3,676 | 2.06 | 2.6 | 0 | 20.8 | 105; 21.2 |
| silent | 0.6.0 | 2 | 0 | 483; 1,728; 2,419 | 2.06 | 2.55 | 0 | 22.3 | 114; 22.5 |
| silent | 0.6.0 | 3 | 0 | 488; 1,910; 2,700 | 2.2 | 2.65 | 0 | 22.5 | 114; 21.3 |
| ports:250 | 0.5.0 | 1 | 0 | 242; 488; 627 | 2.3 | 5.3 | 0 | 4.31 | 17.2; 3.15 |
| ports:250 | 0.5.0 | 2 | 0 | 251; 521; 669 | 2.17 | 5.29 | 0 | 4.14 | 16.4; 3.26 |
| ports:250 | 0.5.0 | 3 | 0 | 246; 491; 635 | 2.22 | 5.32 | 0 | 5.11 | 20; 3.41 |
| ports:350 | 0.5.0 | 1 | 0 | 232; 505; 970 | 2.21 | 5.25 | 0 | 15.2 | 67.3; 7.28 |
| ports:350 | 0.5.0 | 2 | 0 | 230; 506; 1,131 | 2.77 | 5.24 | 0 | 14.9 | 65.5; 7.48 |
| ports:350 | 0.5.0 | 3 | 0 | 234; 513; 806 | 2.85 | 5.26 | 0 | 16.9 | 72.3; 8.22 |
| ports:450 | 0.5.0 | 1 | 0 | 565; 28,393; 33,001 | 30.9 | 30.5 | 20 | 37.6 | 133; 11.6 |
| ports:450 | 0.5.0 | 2 | 0 | 321; 19,395; 24,324 | 11.2 | 23.6 | 0 | 25.8 | 102; 9.65 |
| ports:450 | 0.5.0 | 3 | 0 | 674; 31,291; 35,170 | 20.1 | 35.6 | 20 | 21.4 | 111; 10.4 |
| ports:600 | 0.5.0 | 1 | **stopped** at 130 s, while mixing | | | | | | |
| ports:600 | 0.5.0 | 2 | 0 | 4,210; 37,724; 41,538 | 12.1 | 36.7 | 40 | 17.5 | 137; 12.6 |
| ports:600 | 0.5.0 | 3 | 0 | 13,038; 56,445; 63,690 | 17 | 49.1 | 40 | 20 | 199; 14.1 |
| ports:800 | 0.5.0 | 1 | **stopped** at 130 s, while mixing | | | | | | |
| ports:800 | 0.5.0 | 2 | **stopped** at 130 s, while mixing | | | | | | |
| ports:800 | 0.5.0 | 3 | **stopped** at 130 s, while mixing | | | | | | |
| ports:700 | 0.6.0 | 1 | **5** | 711; 4,466; 11,135 | 88.8 | 4.99 | 5 | 22.9 | 102; 11.9 |
| ports:700 | 0.6.0 | 2 | 0 | 285; 1,166; 2,334 | 21.3 | 1.99 | 0 | 20.5 | 88.4; 11.3 |
| ports:700 | 0.6.0 | 3 | 0 | 276; 925; 2,110 | 21.1 | 1.73 | 0 | 22.5 | 98.1; 12.8 |
| ports:950 | 0.6.0 | 1 | **5** | 2,694; 19,744; 27,067 | 326 | 11.1 | 60 | 22.6 | 151; 13.3 |
| ports:950 | 0.6.0 | 2 | **5** | 1,256; 15,021; 26,821 | 105 | 7.87 | 30 | 20.8 | 115; 12.3 |
| ports:950 | 0.6.0 | 3 | **5** | 1,264; 15,037; 23,690 | 109 | 7.88 | 30 | 21 | 114; 12.7 |
| ports:1250 | 0.6.0 | 1 | **5** | 2,195; 29,163; 36,710 | 242 | 14.2 | 70 | 20.8 | 193; 15.1 |
| ports:1250 | 0.6.0 | 2 | **5** | 1,494; 19,131; 28,637 | 133 | 9.08 | 55 | 20.4 | 154; 15.1 |
| ports:1250 | 0.6.0 | 3 | **5** | 1,433; 21,550; 32,348 | 133 | 9.94 | 60 | 22.5 | 175; 16 |
| ports:1500 | 0.6.0 | 1 | **5** | 3,550; 50,271; 65,304 | 356 | 21.4 | 95 | 20.3 | 274; 17.7 |
| ports:1500 | 0.6.0 | 2 | **5** | 1,729; 22,592; 36,247 | 87.7 | 10.3 | 65 | 20.5 | 193; 17.6 |
| ports:1500 | 0.6.0 | 3 | **5** | 2,579; 26,991; 38,342 | 85 | 12.9 | 70 | 22.4 | 222; 19 |
| ports:1750 | 0.6.0 | 1 | **5** | 20,939; 90,226; 115,529 | 233 | 34.9 | 140 | 20.4 | 474; 22.1 |
| ports:1750 | 0.6.0 | 2 | 0 | 20,021; 73,301; 94,149 | 13.7 | 33.7 | 125 | 18.4 | 428; 20.6 |
| ports:1750 | 0.6.0 | 3 | **5** | 23,946; 77,755; 106,575 | 18.9 | 35.7 | 125 | 19.8 | 440; 22 |
| burst:350x2 | 0.5.0 | 1 | 0 | 3,718; 18,246; 23,136 | 3.8 | 25.5 | 0 | 11.7 | 86.8; 9.88 |
| burst:350x2 | 0.5.0 | 2 | 0 | 5,619; 21,440; 27,836 | 3.98 | 27.5 | 0 | 11.3 | 83.3; 9.88 |
| burst:350x2 | 0.5.0 | 3 | 0 | 2,596; 16,695; 21,329 | 3.54 | 23.6 | 0 | 12.3 | 91.4; 10.2 |
| burst:900x2 | 0.6.0 | 1 | 0 | 1,654; 19,543; 28,481 | 6.53 | 5 | 10 | 18.8 | 142; 18.6 |
| burst:900x2 | 0.6.0 | 2 | 0 | 1,305; 16,091; 24,015 | 5.58 | 4.42 | 0 | 17.9 | 130; 17.8 |
| burst:900x2 | 0.6.0 | 3 | 0 | 1,393; 17,234; 24,308 | 5.23 | 4.59 | 0 | 19.7 | 136; 18.4 |
| burst:900x10 | 0.6.0 | 1 | **5** | 3,806; 20,447; 25,160 | 288 | 6.36 | 10 | 15.9 | 122; 16.1 |
| burst:900x10 | 0.6.0 | 2 | 0 | 3,395; 17,987; 23,027 | 8.06 | 5.8 | 0 | 18.9 | 113; 14.9 |
| burst:900x10 | 0.6.0 | 3 | 0 | 3,454; 19,315; 25,473 | 16.6 | 6.02 | 0 | 23.5 | 129; 16.8 |
| outage | 0.5.0 | 3 | **stopped** at 372 s, while mixing | | | | | | |
| outage | 0.6.0 | 1 | 0 | 117,495; 129,689; 135,014 | 4.87 | 115 | 145 | 29.8 | 580; 14.6 |
| outage | 0.6.0 | 2 | 0 | 117,744; 130,367; 136,138 | 2.38 | 128 | 145 | 28.4 | 571; 13 |
| outage | 0.6.0 | 3 | 0 | 117,564; 129,751; 134,779 | 2.55 | 122 | 145 | 29 | 576; 13.9 |

Counted a second, in each 5 s from a burst's start. The last includes the end of the backlog.

| | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| 0.5.0, 700 for 12 s | 403, 244, 306, 450, 374 | 331, 190, 278, 394, 566 | 477, 241, 304, 482, 286 |
| 0.6.0, 1,800 for 12 s | 1,083, 1,086, 1,004, 806, 477 | 1,229, 1,065, 994, 901, 367 | 1,236, 1,006, 1,007, 813, 456 |
| 0.6.0, 9,000 for 2 s | 1,431, 1,203, 795, 454 (void) | 1,479, 1,166, 882, 407 | 1,474, 990, 997, 422 |

In the first sitting, the cores waited for their host for **534,** 9 and **105** s in the turns of 0.5.0, and for 16, 2 and 8 s in the others, of about 4,000 s of CPU each. So trust 0.5.0's second turn most.
In the second they waited for 0.2, 0.4 and 1.5 s, and for 9, 1 and 3 s.

## The commands

[A patch](patches/one-host-rows.patch) adds the script, which has each row's workload. It is not in `bench`, since it came after the last check of the tree.

    CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked --package parmix-cli --package parmix-lab

    # First sitting, seeds 60101 to 60103. A B C L P are 450 600 800 190 130 for 0.5.0, and 1250 1500 1750 360 240 for 0.6.0.
    bench/one_host.py --seed $SEED 'meeting@0-31/150' \
        "thousand@0-6/$L | ports:$A@7-13/$P & ports:$B@14-21/$P & ports:$C@22-31/$P ; silent@7-31/200"

    # Second sitting, seeds 60201 to 60203: 0.6.0; 0.5.0 in turns 1 and 2; 0.5.0 in turn 3.
    'outage@0-15/330 | ports:700@16-21/150 ; ports:950@16-21/150 | burst:900x2x12x20@22-31/150 ; burst:900x10x2x25@22-31/150'
    'ports:250@16-21/80 | ports:350@10-15/80 | burst:350x2x12x20@22-31/80'
    'outage@0-15/372 | ports:250@16-21/80 ; ports:350@16-21/80 | burst:350x2x12x20@22-31/200'

## What the runs do not show

- **Only the meeting had the host to itself.** The other rows ran side by side, on cores of their own and one disk. Alone, [the phones had](the-small-rows-on-one-host.md) 1.64 to 1.68 s at p99, and 0.5.0 had 6.6 to 10.6 s.
- **The ports' capacity is rough, and probably low.** We guessed the rates from figures of another machine, and every rate of the first sitting was past capacity. Six to ten cores were too few for the lab once pages retried, hence the void runs.
  No rate held in all three turns of 0.6.0, since we tried none under 700. Those runs had the outage beside them, and two turns of 0.5.0 had not. Next time, play this row alone.
- **The bursts are too short to show the collapse of bug 911:** 0.5.0 kept up its rate too. A long overload is worse. At 1,750 for 25 s, the slowest receipt took 94 s in the valid run.
- The phones' row is the short form, at the peak for all of its 16 s, and not the target's vote of five minutes. The outage has 20,000 phones in 20 s, and begins 17 s before the close.
- Connections in a vote with room to spare, or whether 0.5.0 ends the outage or the thousand constituencies. It had no result for those in 420 s on another machine.
