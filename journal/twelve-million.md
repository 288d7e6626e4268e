# Twelve million ballots on uneven machines

2027-01-08. In force.

## The question

One 32-core host cannot hold eleven copies of this round, give each node a disk and a link of its own, or lose power. So these need separate machines:

1. On servers of 8, 8, 8, 4, 4, 4, 2, 2 and 1 cores, are 12 million ballots of a roll of 52 million verified within 2 minutes of the close, in 2 GiB a node and 12 GB on the smallest? If not, what sets the pace?
2. Do 2.4 million with comments take 20 s on fast servers, 30 s with three lost, and 200 s on small ones?
3. Does the large round survive three lost servers, a power cut of all nodes, a cold restart and an empty disk, with every output right?
4. What gives way first at 30 million?

The smallest set that answers one of them is nine servers, two witnesses, an auditor and two machines of clients.

## How the rounds were played

Each node had a virtual machine, 40 ms from all others, and so had the 8-core auditor and [two players](players-and-a-judge.md). Witnesses had 2 cores. The three smallest servers had 100 Mbit/s each way and a hard limit of 2 GiB.
**Each figure is of one run,** and such machines differ in speed by up to two times. The first two commits ran on processors with IFMA. The last got older ones without it, so **nothing here shows what its changes gained.**
Its build had the nodes' code of `b15d20ae`. [The runs](../bench/results/version-4-machines.csv) have every node's memory and disk.

    parmix-lab workload vote -n 12000000 --members 52000000 --lists 12 --ranked --comment-bytes 0 --waves 16 --busiest-first \
        --window-s 1200 --idle-s 180 --surge-s 80 --early-seal-s 255 --last-ms 0 --seed 3

Weeks became 20 minutes. Sixteen districts vote in 940 s, each from 18,000 a second down to 6,000. The early seal follows, then three idle minutes, and then the last 5.7% in a surge up to 17,000 a second.
The largest servers get most requests. The clients are the library's, and the cutoff cannot move. The 2.4 million had full comments apart, no waves, and windows of 190 s on fast servers and 760 s on small ones.

## Twelve million

| | arithmetic | verified, from the close | from the cutoff | target | largest node | auditor |
|---|---|---|---|---|---|---|
| `9dcf4425`, in a window of 900 s | IFMA | 105 s | 95 s | 120 s | **6.1 GiB** | **3.0 GiB** |
| `98ca5117` | IFMA | 104 s | 94 s | 120 s | **3.3 GiB** | 974 MiB |
| `98ca5117`, with faults | IFMA | 137 s | 127 s | 180 s | **3.2 GiB** | 961 MiB |
| `b15d20ae` | AVX2 | **324 s** | 314 s | 240 s | 2,042 MiB | 1,027 MiB |
| `b15d20ae`, every node held to 2 GiB | AVX2 | **289 s** | 279 s | 240 s | 1,548 MiB | 1,060 MiB |
| `b15d20ae`, with faults | AVX2 | **about 592 s** | about 582 s | 360 s | 1,949 MiB | 971 MiB |

In the first four the judge found every output right, and every promise kept. **The fifth broke promise 7:** 53,850 members' timely ballots [missed the cutoff](bugs/bug-460-a-roll-outside-the-cache.md).
**The sixth has no verdict of the judge,** which had not finished when the machines were given back, and so it has no line in the results. Its time is that at which the auditor ended.
Its totals for the lists, the first preferences and the spoiled ballots were exactly those of the 12 million ballots that had receipts.

The 1-core server had 12 GB of disk in the later clean runs, and used 6.2 and 6.5 GB, since it then makes no copy of the record. A node that does needs 13.7 GB.

**Where the time goes,** at `98ca5117`: 9 s for the late batches of phase one, 61 s for phase two, 22 s for decryption and 2 s for the auditor. The six large servers do about 90% of the work, at 53 to 66% of their cores.
Without IFMA the same work costs 4.4 times the CPU, and most of those servers are about 80% busy. The auditor alone then needs 1,270 s of CPU after the cutoff.

With three lost and no IFMA, the last shuffle came at 350 s and decryption took 229 s more. The two 4-core servers made about as many shares as the two with 8 cores, and one of them was 88% busy throughout. So a lost server's work does not follow speed.

**A wrong guess:** we took 27,000 a second to be half of a thin link, and gave the first round 900 s. The three thin servers fell behind within seconds, and stayed behind with full links, of which 13% was of use.
That led to [a change](twelve-million-on-a-node.md), and to the longer window. Even then a witness received each ballot 1.6 times, probably because a client asks a second server after 300 ms, which is about the median receipt.

### The faults

One round had all of these. Blobs lay on a second disk, which the power cuts did not reach. The roll, blocks, inputs and journals lost every unsynced write.

| | `98ca5117` | `b15d20ae`, without IFMA | target |
|---|---|---|---|
| all eleven lose power under load, at 2.7 million: the nodes that we looked at are ready after | 1.8 to 3.1 s | 1.0 to 2.4 s | |
| read and written by then | 1,200 and 550 MB | 125 and 14 MB | |
| all eleven lose power in the early work, at 11.3 million: ready with a cold cache after | 1.4 to 3.3 s | 2.4 to 4.8 s | 10 s |
| a thin server comes back with no data while voting goes on, and has caught up after | 148 s | about 180 s | |
| its link meanwhile | 82% full | **76%** | 80% |
| all receipts at p99 meanwhile, by half minutes | **0.6 to 4.4 s** | **0.7 to 5.7 s** | 1 s |
| servers of 8, 4 and 2 cores are cut off silently, after the cutoff | at 40 s | at 60 s | |

Those receipts include the ballots that tried the absent server first. The clean round's p99 was 1.1 s. In the nodes' events no server offered two shuffles for one slot.

The first power cut showed that the note with the block store's bookmark was never synced. Each node wrote its whole log again, and read it twice. It is now synced with each bookmark, once in 8 MiB, which gives the second row.

## 2.4 million with comments

| from the cutoff until verified | 0.3.0 | `9dcf4425` | `b15d20ae`, on older processors without IFMA | target |
|---|---|---|---|---|
| nine 8-core servers | 51 s | **35.5 s** | 120 s | 20 s with IFMA |
| three neighbours cut off | 61 to 75 s | **49.7 s** | 212 s; its early work was unfinished at the cutoff | 30 s with IFMA |
| 2 cores, AVX2, 1 GiB, 100 Mbit/s | 474 s | **504 s** | **573 s** | 200 s |

All three targets are missed. The judge found every promise kept in all six rounds.

- **Fast servers** used 57% of their cores. The auditor needed 178 s of CPU after the cutoff, so it alone takes 22 s on eight.
- **With three lost,** four servers took nearly all the orphaned work. At `b15d20ae` the six used 959 to 1,190 s of CPU each.
- **Small servers** were bound by their uplinks: each sent 3.2 to 5.0 GB after the cutoff, and each witness pulled 1.6 GB. At `b15d20ae` they sent 1.6 to 3.0 GB, and the witnesses pulled 32 MB.
  The bottleneck went to the slower processors: about 800 s of CPU is 400 s of both cores. Even 1.9 GB is 152 s of such a link, so 200 s needs fewer bytes and less arithmetic.
  At 5,300 ballots a second their receipts took 3.6 s at the median.

## Thirty million

The best of the uneven servers would need about 30 GB of disk, and our machines had 24. So this round had nine servers of 4 cores, witnesses of 3, no thin links, and a steady 24,000 a second, at `98ca5117` with IFMA.

All 30 million were counted, every output was right, and the auditor had verified them 214 s after the close, in 1.3 GiB. **The judge failed the round all the same: 16 requests waited more than a minute for their answers.**

**Intake gave way first.** After ten minutes the servers began to turn ballots away, and the backlog lasted until the pause. When we looked, the host was taking 41% of the busiest server's time, and the others were half idle. Receipts took 31 s at p99.
Disk comes next: 22 GB a server, and no node had room for the record of 28 GB, so the auditor had the only whole copy. The servers held 3.0 GiB, as at 12 million. The mix grew in proportion: 0.171 ms of CPU a ballot after the cutoff, against 0.176.
