# A roll of 52 million

2027-01-08. In force.

`parmix propose` held the list, its text, every id and the roll in memory: 4.7 GB for 24 million members. Every desk command read the whole map. The target was 52 million on 8 cores,
in 10 minutes and 2 GiB for each of `propose` and `invite`.

## What was measured

`bench/long_list.py` writes a list with seven columns, 87 bytes a row and 400 uneven districts. It holds a vote on four local nodes, counts the letters, votes with 40 links from all over the file,
and checks that the desk finds exactly those members' ballots. Release builds on 8 cores of an AMD EPYC **without IFMA**. The times of `propose` include sending the roll to the nodes.

| 2.4 million, three runs each in turn | before | after |
|---|---|---|
| `propose` | 13.3 to 13.7 s, 70 to 74 s of CPU, 595 MiB | 5.2 to 5.5 s, 24 to 26 s of CPU, 216 to 235 MiB |
| `invite`, without printed letters | 19.8 to 20.0 s, 82 to 87 s of CPU, 609 to 622 MiB | 7.3 to 8.2 s, 36 to 39 s of CPU, 188 to 198 MiB |
| a look-up of one member | 0.14 to 0.19 s, 87 MiB | 0.01 to 0.02 s, 19 MiB |

| 52 million, one run, beside two others on the same host | time | CPU | memory |
|---|---|---|---|
| `propose` | 122 s | 502 s | 344 MiB |
| `invite`, without printed letters | 192 s | 814 s | 412 MiB |
| a look-up of one member | 0.03 s | 0.03 s | 18 MiB |
| two issuers, in tmpfs: `propose` up to the handover, `issuer second`, `propose` again | 90, 106, 137 s | 485, 537, 318 s | at most 344 MiB |

The run with two issuers reached the benchmark's own time limit as its `invite` began, so that step is checked only at 60,000.

**Printed letters miss the target.** A million took 27.8 s and 185 MiB, so 52 million would take 24 minutes and about 100 GB. Over 60% of that is the QR library, which scores all eight masks
as the standard asks. One mask for a whole file should be more than twice as fast. It was not tried, since there was no way to measure what it costs a poor camera.

## The design

| choice | instead of | why |
|---|---|---|
| Read the list again for each purpose, in chunks of 8 MiB | One pass that copies the rows to scratch | No name or address goes to a second file. The rules for totals need facts of the whole file before they can judge a row. |
| Compare each chunk's hash with the first reading's | Trusting the file | Slots are matched to rows by position, so a list that was saved again in between would send members each other's codes |
| One thread follows the quotes and cuts at row ends; all threads parse | One parser | The check for stray quotes had to follow them anyway |
| Sort a 64-bit hash of each id on disk, and fetch only rows whose hashes are equal | Sorting the ids | A clean list fetches none. A list that is all repeats stops after half a million rows, and says "at least". |
| A merge sort of fixed records in one nameless file, about 100 lines | A library for external sorting | The file must have no name, so that a kill leaves nothing. No library was tried. |
| `roll.map` sorted by hash, in pages with their own checksums, searched by interpolation | The roll's own order | That would take a search in each of 400 constituencies, for each of some 50 spellings of an id. The price is a second sort, and 21 bytes a member in place of 16. |
| A look-up in the map can fail | Checking the whole map at the start | A page that is damaged must never make a member a stranger, who could be added a second time |

Small lists take the same path. Unit tests shrink the chunks to 61 bytes and the sorted runs to 500, so that a few hundred rows cross every border.

**Keys** come from the mix's constant-time tables, eight at a time, with one inversion for 1,024. Those tables hold Ristretto points, which are right only up to a point of order four,
and an Ed25519 key must be exact. So the table holds a quarter of the base point, and each product is doubled twice. The taint test covers this, and the first key of every 1,024 is compared with the plain library's.

The changes were not timed one by one. The lanes are the only one that removes work, so the 19 µs a member that both commands saved are theirs, less what the further readings cost.
The streaming accounts for the memory.

## The roofline

By a profile with IFMA, what `propose` cannot avoid for a member is 0.6 µs on the curve, 0.2 of SHA-512, 0.7 of BLAKE3 and 0.13 to parse the row once: 1.6 µs, or 10 s on 8 cores. That build spent 5.3 µs.
The rest is flat: three readings, splitting cells, and allocations. At full size the commands kept only 4.1 and 4.2 of 8 cores busy, since reading, merging, writing and sending are each one thread's
and mostly do not overlap the parallel steps. So `propose` is about 3 times from the floor in CPU, and 6 in time.

It stays there, since something else is slower by then: one copy of the roll takes 133 s at 100 Mbit/s, and the organiser sends at least T + 1.
