# Three runs of each large round on separate machines

2027-01-08. In force.

## The question

[The earlier figures](twelve-million.md) are single runs of three commits. One host cannot give each node a disk, a page cache and a link of its own, or lose power. So these need separate machines:

1. With every node held to 2 GiB, is each of 12 million timely ballots now counted ([bug 460](bugs/bug-460-a-roll-outside-the-cache.md))?
2. In three runs on new seeds, how long do 12 million take, clean and with the faults, and is every output right? Does [the ration of relays](second-copies-in-a-rush.md) keep receipts quick?
3. On the same machines, in turn, how do 2.4 million compare with 0.3.0, clean and with three servers lost?
4. How long does an auditor wait who starts at the cutoff, and how long do small servers take?

Each round needs nine servers, two witnesses, a judge and two players. The runs go side by side.

## What was run

Time ran out, so **only the third question is answered, and only for clean rounds.** No round of 12 million was played again, nor the late auditor, nor the small servers. A short round with a cold roll stood in for the first question.

Each node had a virtual machine on AMD EPYC with IFMA, 40 ms from the others, and so had an 8-core auditor. **The new build is not the release.** It is `d566360c` with the fix of bug 460 and a ration of relays that the release leaves out.
Each run or pair had a new seed. The judge found every output right in all thirteen, and the new build lost no ballot.

| 2.4 million with comments apart, on nine 8-core servers | 0.3.0 | new | target | |
|---|---|---|---|---|
| verified, from the cutoff | 68.2, 65.0, 61.4 s | 33.3, 34.4, 35.4 s | 20 s | **missed** |
| from the close | the same | 43.3, 44.4, 45.4 s | | |
| three paused for good in mid-mix, from the cutoff; one run | not run | 45.4 s | 30 s | **missed** |
| receipts at p99, in the clean runs | 841, 382, 540 ms | **11.1, 3.8, 4.5 s** | | |
| valid requests sent before the cutoff whose member was left out | 1,287, 556, 295 | 0, 0, 0 | | |
| the largest server | 2,752 to 2,882 MiB | 2,150 to 2,200 MiB | | |

| 15,000 ballots a second for two minutes, from all over a roll of 52 million, with every node held to 1 GiB | `57a315b1` | new |
|---|---|---|
| receipts at p50 | 343, 377, 395 ms | 272, 264, 266 ms |
| at p99 | 2,715, 917, 1,155 ms | 579, 554, 488 ms |
| the slowest | 10.8, 1.5, 1.6 s | 0.85, 0.73, 0.74 s |
| verified, from the close | 31.0, 34.6, 37.3 s | 37.0, 33.1, 39.4 s |
| ballots lost | none | none |

    parmix-lab workload vote -n 2400000 --members 2500000 --full-comments --apart --last-ms 0 \
        --window-s 190 --idle-s 55 --surge-s 15 --early-seal-s 68 --seed 53060    # 53070, 53080; 53160 with three paused
    parmix-lab workload cold -n 1800000 --members 52000000 --lists 12 --ranked --comment-bytes 0 --busiest-first \
        --steady --window-s 120 --early-seal-s 0 --last-ms 0 --seed 53301         # 53302, 53303

## What these runs do not show

- **The cold roll did not reproduce bug 460's loss.** The old build was slower, but kept up. These rounds had IFMA, no thin links and no early work, and so no verifier beside intake. Servers had 8, 8, 8, 4, 4, 4, 2, 2 and 1 cores.
  The two builds ran side by side on different machines, and **the gain is that of the fix and the ration together.**
- **The slow receipts of 2.4 million are not explained.** All three rounds opened in the same second, fell to 13,000 ballots a second for about ten seconds, and logged an overload. Just then 66 other machines were copying and hashing rolls of 1.66 GB, so we suspect shared disks.
  The later round with three paused had the same build and window, and 557 ms at p99. In the first round the players also sent 2.3 s late at p99.
- Each pair of 2.4 million had the same nodes' machines, with the new build first. The nodes of 0.3.0 were already up and waiting meanwhile. Its clients share the auditor's machine, and the new ones have two of their own.
- Servers 2, 3 and 4 got SIGSTOP 10 s after the cutoff. Two more such rounds never opened, since our script gave some nodes ports that an earlier round still held.
- Browsers cannot be spread over players, and 5,000 a second need about ten cores where a machine had eight. We did not try them.
