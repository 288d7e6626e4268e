# No allocator clearly wins back the receipts

2027-01-08. In force. It follows [timing-version-4-again](timing-version-4-again.md#four-heaps-probably-slow-receipts).

**The problem.** Receipts at p99 in the closing surge were slower than 0.3.0's by more than the tenth that is allowed. We blamed the [four heaps](a-heap-for-each-thread.md) that keep a series' memory flat.

**The trial.** One build of `57a315b1` chose its allocator when it started. Each row is **one run** of the same files: the case `undivided` of `bench/waits.py`, 200,000 ballots at pace 0.3, seed 3301.
The host was an idle 32-core EPYC without IFMA. Every round was judged, and none lost a ballot.

| | receipts at p50; p99, ms | p99 in the closing surge, ms | the largest server, MiB | CPU for mixing, s | verified, from the cutoff, s |
|---|---|---|---|---|---|
| 0.3.0 | 144; 210 | 154 | 922 | 913 | 38.7 |
| glibc, 4 heaps, as shipped | 155; 266 | 202 | 568 | 958 | 27.8 |
| 32 heaps | 146; 222 | 207 | 688 | 930 | 27.0 |
| 256 heaps, mappings from 2 MiB, tops trimmed from 1 MiB | 155; 244 | 183 | 772 | 966 | 27.6 |
| jemalloc, 4 arenas, pages returned after 1 s | 151; 260 | 191 | 615 | 948 | 27.1 |
| the same, with huge pages | 146; 239 | 169 | 634 | 951 | 27.0 |

**We kept four heaps.** A heap for each thread still misses the target of 169 ms, for 36% more memory, and a round of 500,000 is at the edge of 1 GiB already. Only jemalloc with huge pages reaches it, just and once,
for 12% more memory and a new C library in the package. No option saved more than 3% of the mix's CPU.

**So the heaps are at most a part of the cause.** Single runs cannot rank these options, and we tried none of them with constituencies, at 500,000 or in a series.

**Not measured:**

- A heap for each thread, with both thresholds at 256 KiB and a smaller cache of roots.
- `SCHED_IDLE` for early work. Nine servers with 32 such threads each share this host, and a thread of niceness 19 may still finish its slice before a woken one runs. One earlier round of 500,000 with two heaps and
  `--threads 4` had 162 ms in the surge, which points that way. But a thread of that class that holds a heap's lock would stall intake for longer.

## Why 5,000 browsers a second gave nothing

**The host ran out of memory.** We played that run again, with seed 2116 and 32 heaps. The kernel killed nine processes, and the four that we saw in its log were `parmix-lab`, with 1.1 GiB each.
Processes held 109 of the 125 GiB, and TCP's buffers up to 11 GiB, which is past the kernel's threshold of pressure. On average 27 cores were busy, set-up included.

Overload probably came first. A member now makes 5.1 connections where 0.3.0's made 2.05. At 3.8 ms a member the ports alone need 19 cores, and the browsers do the other half of each handshake.
A page that waits opens more connections, and the lab holds them all. We did not profile it, so a fault in the nodes is not ruled out.

**The target is still not shown,** and the run left no summary to say whether ballots were lost. The next try needs the browsers on other machines.
