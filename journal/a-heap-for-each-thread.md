# A series' memory grew in the allocator

2027-01-08. In force. Its price [has since been timed](timing-version-4-again.md#four-heaps-probably-slow-receipts).

**The problem.** A server's peak rose by 18 MiB in each of [eight rounds](timing-version-4.md#what-is-not-explained). We had guessed at finished rounds that stay in memory, or at caches that fill.

**What it was.** In `/proc/PID/smaps`, 374 of a server's 421 MiB were in 206 heaps of glibc, one for each thread. Work falls on other threads in each round, and a heap keeps its free top,
which `malloc_trim` does not give back. Nodes with under 4 GiB were already held to two heaps. Now the others are held to four.

Series on five cores of a crowded host, with `--threads 32` and the library's client. `MALLOC_ARENA_MAX` set the limit, and 256 is what a host of 32 cores has by default. Each row is one run.

| heaps | ballots a round | the largest server's peak, MiB |
|---|---|---|
| 256 | 15,000 | 249, 366, 369, 369, 387, 419, 430, 437, 467 |
| 4, with fixed thresholds | 15,000 | 133, 161, 176 |
| 4 | 3,000 | 71 in round 1, 96 in round 10, 105 in round 20, and **112 in each of rounds 30 to 50** |

The first two runs ended early, when the host sent ballots too late for their closing period of 2 s. With the limit built in, on an idle host of 32 cores, 15,000 browsers gave 141 and 152 MiB in two rounds,
where the first of the eight had 251. **We did not play 50 rounds of 15,000.**

**The price** is that threads share the heaps' locks. We did not time a large round for that. One with two heaps and four threads [was 5% slower](timing-version-4.md) than the default.

**Not tried:** another allocator. It would be a new dependency, and every budget was measured with this one.
