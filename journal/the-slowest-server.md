# The slowest server, and the auditor

2027-01-05. In force: a shuffle's output travels while it is being proved, and servers mix the comments after the answers.
This replaces what [tracks-side-by-side](tracks-side-by-side.md) says of the early output and of what to try next.

## The problem

At 2.4 million ballots on nine 8-core servers, the answers took 20.3 s and a verified result 56.8 s, against an aim of 45. The servers' CPU came to 30 s of
their cores. We took the rest for waiting, and meant to fill it.

## The early output

A shuffle is now three jobs. `Permute` makes the output in memory, perhaps from an offer that is still being checked. `SendOutput` runs once that input is
accepted: it journals the output's digest, stores it, and tells the peers. `Shuffle` or `ShuffleAhead` proves it meanwhile. The proof has a second entry in the journal.

The first build, `d27335a`, sent the output from a callback inside one job, and only above a megabyte. This one differs in three ways:

- **There is one way out for an output's bytes,** and every shuffle takes it, however small. So every test and every simulated round runs it.
- **An input that is accepted during the proof still lets the output go.** The callback had one chance, which by the timelines comes a little too soon.
- **The output is hashed and synced outside the queue for shuffles.**

The simulation kills a server at 29 points and writes of a shuffle, with four kinds of disk. Its watch now counts outputs and proofs apart, since a second output
without its proof had gone unnoticed. Eight patches in `tests/mutations` break this path, and each was caught.

An announcement binds nobody. A liar can make its checkers download one false output for each shuffle that is its turn, and is not named for that.

## Comments in idle time

`c3f18b8` ran the comments' first phase beside the answers, and `3622eaa` took it out. It needed no second scheduler: each server did what would be its turn, with no timeouts.
In place of a low priority, its threads stopped between chunks whenever a job of the answers ran.

600,000 ballots in 18 batches, taking turns on one set of machines. Seconds from the cutoff ([all runs](../bench/results/the-slowest-server.csv)):

| | answers | verified | CPU a ballot, ms |
|---|---|---|---|
| before, `2ba92a0` | 7.6, 7.8, 7.8 | 19.6, 19.3, 20.0 | 1.01, 0.95, 0.95 |
| early output | 6.8, 7.1, 8.0 | 17.2, 18.9, 20.0 | 0.98, 0.95, 0.99 |
| and comments from the answers' first last shuffle on | 7.5, 6.9, 7.8 | 18.1, 17.0, 18.1 | 0.98, 0.94, 0.96 |
| and comments whenever a server is idle | 8.4, 7.9, 7.6 | 19.1, 19.4, 19.0 | 1.04, 0.98, 0.99 |

The early output won two turns and drew the third. In the last row a profiler ran on one server and on the auditor. The later start was a switch in a draft, and is in no commit.

At full size, on two sets of machines. These runs did not take turns on equal terms, so they show no more than the spread:

| set | comments in idle time | also | answers | served | verified |
|---|---|---|---|---|---|
| A | yes | a profiler; before the cheaper checks below | 18.8 | 49.0 | 54.8 |
| A | no | three allocators; the client gave up at 53 s | 21.7 | 53.2 | |
| A | yes | three allocators | 17.9 | 52.7 | 53.3 |
| A | no | | 15.0 | 43.7 | 48.0 |
| B | no | three allocators | 17.4 | 51.9 | 55.4 |
| B | yes | | 20.9 | 55.5 | 57.5 |

**The idle time is not where the round waits.** We sampled each server's CPU four times a second. In the slow runs one server was busy nearly throughout, while others stood
still for up to five seconds before the end of a phase. The ring takes four batches in nine through that server. It had begun little of the comments when the answers were out, and
the others' head start only made them wait longer. So we took it out, with its 230 lines and its hook in the arithmetic.

The later start is the best row at 600,000, by about a second, which is less than the early output's own spread. We did not run it at full size.

## CPU

One server's profile at full size, before the cheaper checks. It took 252 s, and the virtual network some more.

| | share |
|---|---|
| arithmetic on points | 63% |
| page faults and zeroing, half of it outside the arithmetic | 9% |
| arithmetic on scalars | 6% |
| the oblivious sort | 4% |
| hashing | 2% |
| all threads of the board and the transfers, with their part of the above | 15% |

So hashing twice is not worth removing. The auditor took 319 s of its 8 cores, and was busy from the third second to its verdict. **It is as tight a limit as the servers.**

| change | outcome |
|---|---|
| A check multiplies its factors in Montgomery's form, with `fiat-crypto`, and reduces a sum of products once | Kept. |
| Blocks of 10,240 rows or more are summed one by one, with the same weights. No weight is multiplied, and digits are sorted once | Kept. Shorter sums would lose more than that saves, by count. |
| An auditor checks one step of a batch at a time. Two at once raced for the roots of the layer between them | Kept. |
| The cache of roots has 64 entries in place of 16, and the second phase's parts are fetched as they are offered | Kept. |
| glibc keeps freed memory | Not kept. A fifth to a third fewer page faults, and the same time in the kernel. |
| jemalloc | Not kept. Twice the page faults, and a fifth more time in the kernel. |
| mimalloc; huge pages | Not kept. On one host, 150 and 148 s against 150. |

The changes that we kept were not measured one by one. With them, set A took 0.87 ms a ballot, against 0.93 in the first run above.

**A mistake.** To compare allocators in one round, we gave each to three servers. In all three such rounds the slowest server had jemalloc. That spoiled those runs for comparing anything else.

## Result

At `3622eaa`, with a closing surge, set A served the answers after 15.7 s and had everything verified after 50.6 s, for 0.88 ms a ballot. **The aims of 45 s and 0.85 ms are missed.**
Small servers took 474 s in 1 GiB, against 501 s before on other machines. Without that limit a draft took 461 s. [The benchmarks](../docs/benchmarks.md) have the rest.

## Left

- **Work is not shared out by speed.** A committee holds its batch, so a quick server could take a slow one's check only by fetching two more layers. Giving a slow server fewer
  committees in the second phase would cost no bytes, but needs the board to say who is slow.
- **The auditor sums each layer twice,** as an output and as an input. One sum for both would save about a sixth of its CPU by count, and needs a second pass to name a false proof.
- **The sort** takes 66 ns an exchange at full size, and 25 with batches of half that size on another machine. It probably waits for memory, so wider registers would gain little.
- **Taking over from dead servers** and **the arithmetic that ARM runs** were not touched.
