# Why servers idle after the cutoff

2027-01-10. In force. It follows [the-slowest-server](the-slowest-server.md) and [work-follows-speed](work-follows-speed.md).

**The problem.** On nine separate 8-core servers, the cores were 57% busy from the cutoff to the result, and nothing showed why. Nodes now report each job, download and their CPU, and `bench/timeline.py` reads that.
The aim was 85%. **It is missed: the one run on separate machines was 58% busy,** with hosts that stole about a quarter of the CPU. **No change below has a measured gain of its own.**

## What the timeline showed first

400,000 ballots in 18 batches, on nine servers of 2 cores on one crowded host, 40 ms apart, with the old proof: 25.2 s to the result, and 53% busy.
The critical path had 22 s of jobs, 1.6 s between jobs, 1.0 s of the board, and 0.8 s of transfers and the disk. Three servers idled for the last four seconds of the comments' phase two, while batches queued at four others.
Those four were on the critical path and only half busy, so they had lost cores to other work. That is what [the-slowest-server](the-slowest-server.md) saw on real machines.

## What was changed

| change | why | what is known of its gain |
|---|---|---|
| Two jobs in each lane, each on threads of its own | One job reads, syncs and has serial parts, and 12 sums do not divide among 8 threads | Not measured. Only from 100,000 inputs and 2 GiB on; the caches give up half of what the second jobs take |
| With that, the next shuffle begins on an unsigned output, if its queue is idle | A step otherwise waits for the offer to be final | Not measured |
| Phase two follows speeds that differ by 1.15, where it took 1.45 | A server that is a quarter slower set the pace | By count of seats, the slowest server's time falls by 13% or more for one mix of speeds. On the machines below, one server got 18 seats and one 14 |
| Early parts are fetched and decoded before the cutoff; [hints](hints.md) | 12% of the bytes, and most square roots | See below |
| Own outputs are sent and read from memory | Four readings and hashings of each | Under 1% of the CPU, by count |
| The live auditor sums each layer once when it is behind, and syncs blobs as they come | It synced gigabytes after its last check | Not measured |
| An auditor's chunks come from the page cache with no turn to another thread | Each turn waits for a core during the mix | Not measured |

A second job at a lower priority would keep the order of work. But a thread cannot raise its priority again, so that job would starve once the round waited for it. In the first job's pool it would be worse:
a thread that waits for part of the older job takes up the newer, and the older cannot end before it. So the two are equals. A fetched blob is still hashed once more when it is whole, since vouches rest on its name.

**All together, on a small round, they gained nothing.** 160,000 ballots, with all nodes on the same four cores of an overloaded host; one run of each, and the builds differ in other changes too:

| | servers' CPU after the cutoff | auditor's CPU | most received | largest server | verified |
|---|---|---|---|---|---|
| without | 101.5 s | 19.5 s | 124 MiB | 450 MiB | 36.6 s |
| with | 101.0 s | 19.0 s | 176 MiB | 491 MiB | 41.3 s |

No core idles in such a run, so pairs cannot gain, and its wall times follow the host's load. But hints should have shown in the CPU, and did not. On this processor a root is cheap, and copying a hint four times may cost as much.
Two more runs were void, since the host starved the early work. In a third we ran a lab of one build against nodes of another, and it refused their record.

## On nine 8-core machines

2.4 million ballots, one run, with Groth's proof and all of the above. The result came 25.2 s after the seal, and the verdict after 28.3 s. The servers used 1,059 s of CPU, and the auditor 136 s.

| seconds | what | busy |
|---|---|---|
| 0 to 3.6 | the late batches | 36 to 43% |
| 3.6 to 13.6 | the answers' phase two and decryption, with the comments beside them | 62 to 79% |
| 13.6 to 19.2 | the rest of the comments' phase two | 44 to 69% |
| 19.2 to 21.6 | their shares | 71% |
| 21.6 to 25.2 | combining and endorsing | 56%, falling to 5% |

**The roofline.** With a quarter stolen, 75% is all there is, so the servers used about 78% of what they were given. Their 1,059 s on 54 real cores are 19.6 s. So perfect scheduling would gain 5.6 s, and the rest must be less CPU.
The auditor had about 5.3 cores throughout, and was up to 52 proofs behind. Its 136 s are 25 s of those cores, so it would have eaten any such gain.

The critical path had 4.8 s of downloads, 1.8 s of the disk, 1.1 s of the board and 16 s of jobs. We had guessed that transfers were hidden behind proofs. With Groth's proof they are not:
a blob of 25 MB took 526 ms and then 106 ms to store, where a proof took 340 to 600 ms.

## Next, in order

1. **Time hints off against on, on separate machines.** Tunnels there use the nodes' own cores, and hints may have slowed the blobs. If they do not pay, tighten `are_worth_fetching`, or keep only the local uses.
2. **The auditor's CPU.** It is the limit as soon as the servers gain a second. Profile it there: it hashes each layer on arrival, when it reads it, and for the transcript.
3. **Transfers.** 25 MB in 526 ms is 48 MB/s. Find whether the windows or the tunnels set that. A job could also start from the copy in memory, so that only its statement waits for the sync.
4. **The tail, 3.6 s.** One server combines a batch while three wait for it. Each member could combine a quarter of the rows.
5. **The late batches, 3.6 s at 40%.** Each step waits for two blocks. Checking an offer before it is final would save one.
6. Hints for shares and plaintexts, if the first step shows that hints pay.

Not tried: single jobs of 133,333 rows on eight idle cores, since none were idle; and any small server. By count, hints on its disk spare it a fifth of its shuffles' and checks' CPU, for about 1 GB of unsynced writes.
