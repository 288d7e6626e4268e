# Version 5 on separate machines

2027-01-10. In force.

## The question

One host cannot give nine servers eight cores each, nor send 20,000 ballots a second beside them. So these need separate machines:

1. With one vote log and blocks of 4 MiB, do receipts at 2.4 million still take seconds (bug 910)? Where does a view's time go?
2. How long is the wait from the cutoff to a verified result beside 0.5.0, on the same machines, and how busy are the servers in it?
3. Do those machines take 50,000 ballots a second for a minute?

That takes nine servers of 8 cores, two witnesses of 2, a judge with the auditor on 8, and a player of 8 cores for each 10,000 a second.

## What was run

Virtual machines on AMD EPYC with IFMA, 40 ms apart, with mirrors. The players were 2 ms from the nodes. The builds took turns on the same machines, and a pair shares its seed.
**The new build is the tree as first merged:** it lacks the later fixes of the close, of the vote log's room on the disk and of one timeout.

    parmix-lab workload vote -n 2400000 --members 2500000 --full-comments --apart --last-ms 0 \
        --window-s 190 --idle-s 55 --surge-s 15 --early-seal-s 68 --closing-s 10 --seed SEED

| seed | build | receipts: p50; p99; worst, ms | result, s | verified, s | servers' CPU, s | busy | auditor's CPU in all, s | lost to their hosts in the window; after it |
|---|---|---|---|---|---|---|---|---|
| 71001 | new | no verdict | 25.2 | 28.3 | 1,059 | 58% | 307 | about a third on one server |
| 71001 | 0.5.0 | 370; 2,291; 13,886 | 32.8 | 37.9 | 1,355 | | 366 | 11 to 54%; 4 to 29% |
| 71002 | new | 242; 512; 672 | 31.0 | 32.9 | 1,092 | 49% | 323 | 12 to 54%; 5 to 42% |
| 71002 | 0.5.0 | 320; 1,986; 9,204 | 38.8 | 40.2 | 1,392 | | 362 | 8 to 53%; 4 to 28% |
| 71003 | new | 235; 450; 986 | 28.3 | 30.1 | 1,067 | 52% | 307 | 12 to 42%; 5 to 40% |
| 71003 | 0.5.0 | 297; 608; 1,028 | 42.4 | 43.3 | 1,360 | | 365 | 7 to 47%; 2 to 30% |
| 71004 | new | 232; 488; 851 | 28.5 | 30.2 | 1,079 | 52% | 314 | 10 to 48%; 4 to 67% |
| 71004 | new, without hints | 219; 355; 612 | 35.2 | 36.2 | 1,074 | 42% | 320 | 3 to 52%; 3 to 41% |

Times are from the seal or the cutoff, which were 0.1 s apart. The last column is the range over the nine servers, as a share of the time that each wanted to run.
Our script stopped the first round's judge while it checked the record a second time, so that row is from the events, and its outputs were not compared. In the other seven every output was exact, no ballot was lost, and no shuffle was made twice.

## The answers

1. **Receipts meet their target:** 512 ms at p99 in the worst of three runs, against 0.6 s. In the same turns 0.5.0 took up to 2.3 s, and never the 12 s of the study. A view takes 78 to 84 ms, which is two round trips, and its syncs 1 to 6 ms each.
2. **The mix misses its target.** It is 1.22, 1.34 and 1.44 times as fast in the three pairs, where 3 was asked. The servers use 78% of the CPU, and the auditor 84 to 89%. They are no busier than before.
   Of a critical path of 28 to 31 s, checks take 5.5 to 8.4, downloads 5.8 to 7.2, shares about 3, shuffles 4 to 6, the disk 2 and the board 1.3 to 2.2. The slowest servers lose 40% or more to their hosts, and every phase waits for them.
   **Hints saved no CPU on the servers.** The one round without them was 6 s slower, in shuffles and shares, which hints do not touch. So that is probably its hosts, and their gain is still not shown.
3. **50,000 a second is missed.** Those machines counted about 34,000.

| 3 million in 60 s, from five players | receipts: p50; p99 | |
|---|---|---|
| seed 71005, with no allowance, which is the lab's default and not the product's | 12.3; 33 s | **610,042 timely ballots missed the cutoff,** as in any overload without one |
| seed 71006, with an allowance of ten minutes | 11.7; 32 s | The cutoff moved by 45 s, and no timely ballot was left out. 55 requests had no answer within the minute that is owed, so the lab gave exit code 4 |

A view then takes 290 to 300 ms for a full block. The leader needs 105 ms to build it, a voter 36 to get it and 34 to check it, and applying it takes 42. Those steps are on one thread each, at 3 to 9 µs a ballot.
We suspect the pool's lock, which relays hold too, but took no profile.
**So the next bottleneck of intake is the leader's building of a block.**
