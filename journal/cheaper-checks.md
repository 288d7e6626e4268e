# Cheaper checks: cached square roots, and longer digits

2027-01-05. In force.

## The problem

In a full-size round the mix was limited by CPU, and checking shuffles was its largest part. The auditor checked for 57 s. A check of one row of
six points cost about 16 µs on a busy Zen 4 core: 5.5 to decode two batches, and 9 for their sums.

## Decoding a batch twice

Each shuffle's output is the next one's input, and a committee's servers and the auditor see both shuffles.

| option | outcome |
|---|---|
| Keep the decoded points. | Not built. It takes 192 MB a batch, and an auditor has nine batches under way. |
| Fold the columns with short secret weights, and keep that. | Not built. It weakens the check, so the auditor could not use it. |
| Check a batch's four shuffles of a phase as one equation. | Not built. By count it would also save three of the four short sums, about 2 µs a row. But it must wait for all four, and start again to name a culprit. |
| Keep each point's square root, and test it before using it. | **Kept.** 51 MB a batch. Decoding again takes 0.06 µs a point in place of 0.48, or 0.18 in place of 1.14 with AVX2. |

Since roots are tested, the cache needs no trust and no secure key, and it is hidden inside `crypto`. It holds at most 640 MiB. A check drops its input's entry.
Entries that nothing uses again, such as a phase's last outputs, stay until they are pushed out or the process ends. The first shuffle of each phase gains nothing.

## Longer digits

Digits of 11 bits make a full weight three additions in place of four. A 128-bit weight has twelve, so the last pass takes two points at a time. The buckets
then take 1.5 MB, and are prefetched. [An earlier try](lanes-without-ifma.md#what-lost-longer-digits) had lost in whole rounds, when sums were a smaller part of them.

µs of CPU to verify a row of 65,536, with the output's roots cached and the input's not. The settings took turns in one process on a busy host; the best and the median of seven.

| rows in a sum, most bits | 4,096, 8 | 8,192, 10 | 16,384, 10 | 32,768, 10 | **32,768, 11** | 65,536, 11 |
|---|---|---|---|---|---|---|
| IFMA | 13.2, 14.4 | 12.5, 12.9 | 12.1, 14.3 | 12.4, 13.7 | 11.8, 14.4 | 11.4, 14.8 |
| AVX2 | 26.0, 28.5 | 26.3, 29.8 | 24.8, 27.2 | 23.1, 25.0 | 22.2, 24.6 | 22.0, 23.8 |

We had counted on a quarter. AVX2 gained a seventh. With IFMA the best runs gained a tenth and the medians nothing, nor did a batch of 22,222 rows.

## Result

With one of its two batches cached, as in three checks out of four, a row took 11.8 µs at best and 13.8 in the median. The code before, run beside it, took 15.7 and 15.9.
With its input cached, proving took 41.5 and 46.0 against 49.7 and 53.3. Part of both gains is that additions now work in place. Whole rounds are in [the benchmarks](../docs/benchmarks.md).

## Smaller gains

- A claim now subtracts each plaintext from its ciphertext before summing, which takes six sums in place of eleven. With nothing cached, the median fell from 10.2 µs a row to 8.5 and 8.8.
- A secret sum builds each table with six additions in place of nine, and doubling works in place. Proving went from 37.2 and 36.5 µs a row to 36.1 and 35.8, which is near the noise.

## What is left

- **Proving** is now the largest part of a server's work. A third of it is the diagonals' secret sums.
- **Combining shares** takes 27 µs a row if the four servers have consecutive numbers, and 54 if not, since it must then divide each plaintext by a small number.
  Scaling every share by `1/(M − 1)!` would remove that. It changes a format, for under a second at full size by count, and was not built.
- **The portable backend** proves a row in about 285 µs and verifies it in 72, on x86-64. Nothing was done for its speed.

After these changes the fuzz target compared 74,377 more inputs with dalek in seven minutes, and found no difference. The taint test passed on 2,100 rows,
which reaches all eight blocks and the cache.
