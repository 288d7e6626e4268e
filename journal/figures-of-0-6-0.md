# The figures of 0.6.0

2027-01-10. In force.

## The questions

One host cannot give eleven nodes cores, links, disks and power of their own. So these need separate machines:

1. Does a round of 2.4 million with three liars, a power cut of all nodes in the window and a lost disk in the mix keep every ballot?
2. How does the release compare with 0.5.0, in turn, at 2.4 million: on large servers, with a closing surge, and on small servers?
3. The same at 12 million on uneven servers, and how does the wait grow from 200,000?
4. How do a server's CPU and bytes fall with 9, 18 and 36 servers?

## How they were played

Every node, the judge with its auditor, and each player had a virtual machine on AMD Zen 4. Nodes and the auditor were 40 ms apart, and the players beside them. Traffic went through tunnels on the machines' own cores.
Each build used its own lab, and a pair shared its seed and its machines. [The runs](../bench/results/version-5-machines.csv) give what each server and the auditor lost to its host, in the window and in the mix. The machines took 292 core-hours.

The timed build had [the mend of 1120](bugs/bug-1120-a-senders-own-backlog.md). It lacked one later change, which saves a sender's backlog across a restart.

    VOTE="-n 2400000 --members 2500000 --full-comments --apart"
    LISTS="--lists 12 --ranked --comment-bytes 0 --waves 16 --busiest-first"
    main, three-lost   $VOTE --window-s 190 --idle-s 55 --surge-s 15 --early-seal-s 68
    faults             the same, and --faults liars --auto-extend-s 1800
    surge              $VOTE --window-s 480 --auto-extend-s 1800
    small              $VOTE --window-s 760 --idle-s 220 --surge-s 60 --early-seal-s 272
    uneven-12000000    $LISTS -n 12000000 --members 52000000 --window-s 1200 --idle-s 180 --surge-s 80 --early-seal-s 255
    uneven-2400000     $LISTS -n 2400000 --members 10400000 --window-s 240 --idle-s 36 --surge-s 16 --early-seal-s 51
    uneven-200000      $LISTS -n 200000 --members 866667 --window-s 20 --idle-s 3 --surge-s 1.4 --early-seal-s 4.25
    M-servers          -n 300000 --members 312500 --full-comments --apart --window-s 100 --steady --early-seal-s 0 --servers M

Each is given to `parmix-lab workload`, with `--closing-s 10 --last-ms 0`. The small servers had `PARMIX_SIMD=avx2`, 1 GiB and 100 Mbit/s. The uneven ones had 8, 8, 8, 4, 4, 4, 2, 2 and 1 cores and 2 GiB each, and the last three had 100 Mbit/s.

## The round with every fault took three tries

Three servers lied from the start. All eleven nodes lost power about a minute into the window, with their unsynced writes, and were started again at once. Ten seconds after the cutoff an honest server lost its journal and its data, 3.7 GB, and came back with only its secrets.

| try | what happened |
|---|---|
| 1 | **870,000 timely ballots were lost.** One of the two players lost 60% of its CPU to its host, and drained 1,600 ballots a second. The seal came on time, with 1,530,406 inputs |
| 2, with the mend | All 2.4 million were counted, and the verdict came after 65.9 s. **The judge failed it:** two honest servers were blamed. Our script was wrong. The nodes drew their liars from a workload of one ballot, and the judge drew others from the full one |
| 3, with the judge told the true liars | Every promise held, and all three liars were named. The verdict came after 69.4 s. Receipts took 5.2 s at p99 and 12.3 s at worst, with the power cut among them |

**The first was bug 1120, which we had called partly mended, and we had misjudged what was left.** We thought that it took a sender who pauses. This one never paused. Its ballots each went round all nine servers, so one honest server was never the first to get any, and never felt busy. Its word and the three liars' sealed the round.
The rule had been tested only without liars, where five more servers must miss the backlog.

**No player was starved in the later tries, so they do not show the mend.** [The outside check](checking-0-6-0.md) does, with a starved sender beside three liars on one host.
A starved sender still wastes most of its CPU on repeats: three cores' worth drained 1,600 a second, where a healthy core sends 4,000. That now delays the seal, and loses ballots only if it outlasts the allowance.

## Where the time goes

The third clean round, whose hosts took least. The result came after 36.3 s, and the verdict after 42.7. [The limit](where-the-time-goes.md#the-limit) on these machines is about 12 s. A receipt took 226 ms, and the slowest 1% took 471 or more.

| phase | began | half | 90% | last | the last server's jobs; the mean | its % lost to its host; the mean |
|---|---|---|---|---|---|---|
| phase one, of the late batches | 0.2 | 8.5 | 9.0 | 9.8 | 53; 54 | 13; 8 |
| the answers' phase two | 5.4 | 14.3 | 14.8 | 14.9 | 113; 103 | 10; 7 |
| their decryption | 9.9 | 20.1 | 20.3 | 20.4 | 56; 42 | 1; 7 |
| the comments' phase two | 10.1 | 28.8 | 29.0 | 29.1 | 99; 99 | 3; 6 |
| their decryption | 25.1 | 35.9 | 36.2 | 36.3 | 37; 40 | 13; 5 |
| the auditor | | | | 42.7 | | 0 |

| % of the cores' time, to 36.2 s | computing | kernel | lost to the host | idle in a job | for the disk | for a download | for other servers |
|---|---|---|---|---|---|---|---|
| the servers | 61 | 12 | 6 | 11 | 1 | 4 | 5 |
| the auditor | 65 | 12 | 0 | 23 in all | | | |

There is next to no tail. The last server of a phase had more work, or had lost more to its host.

## What surprised us

- **The auditor ended 5 to 14 s after the result in the three clean rounds,** where it had ended 1 to 4 s after it on other machines of this kind. The 14 s came when it lost 31% to its host. It used 474 to 497 s of CPU, against 393 to 492 before. It is at the edge of keeping up on eight such cores.
- **12 million gained only 1.13 times.** The two largest servers lost 36 and 42% to their hosts in our mix, and 2 and 6% in that of 0.5.0, so the pair is unfair to us. But the servers' CPU fell only to 83%, and we did not play it again. An earlier build took 71 s on quicker machines.
- **0.5.0 passed at 12 million in 2 GiB,** which it had never done. So passing is no gain of this release.
- **Small servers gained 1.56 times.** They idled for 21% of the time for other servers, while one was 94% busy. An earlier build took 298 s on quicker machines.
- **More servers do not make a small round quicker.** With 300,000 ballots on one core each, 9, 18 and 36 servers took 72, 61 and 72 s. A server's bytes halve with each doubling, but its CPU stops falling at 18. With 36, the kernel took 27% of the cores' time, and 26 shuffles were made twice.
- In the first clean round 9 shuffles were made twice, while two servers lost 48 and 28% to their hosts. The other two rounds had none.

## Not played

0.5.0 with three servers lost, or with the faults. Second and third pairs with the surge. 50,000 ballots a second and slow disks, of which [earlier builds have single runs](where-the-time-goes.md#after-each-big-change). The audit page.
