# One phase for one batch, and batches that follow the turnout

2027-01-08. In force.

**The problem.** A track of one batch went through both phases, though it has nothing to distribute: T + 1 distinct servers already hold an honest one. [An earlier entry](parallel-or-cascade.md) left
that, to spare the verifiers a second shape. But a meeting waits for steps and not for arithmetic, and most constituencies are one batch. Also, `batches` came from the roll, so 12 million ballots of a roll of 52 million
were cut for 52 million, with a file for each pair of batches.

**The decision.** A lone batch has the steps 0 to T. That halves its shuffles, its statements and its share of the record's blobs: a simulated round of 36 tracks went from 288 offers to 144. Records of version 3 keep both phases.

A track is also one batch if it has at most `one_batch_rows` inputs, which is 2 MiB by default: 16,384 ballots without comments. One batch then does 4 steps of n rows, where nine do 8 of n / 9, and it saves four waits for a block.
At about 7 µs a row on two cores and a quarter of a second a wait, those meet near 45,000 rows. A link of 100 Mbit/s moves that below 20,000. These are estimates, and the limit has not been tuned by measurement.
One batch is the ideal mix, so the limit costs no anonymity.

`batches` is now the number of servers, and a track takes the least multiple of its share that keeps each batch within `batch_rows`. A plain ceiling would give, say, 13 batches to nine servers, and four would do twice the work.
An organiser or a workload that names `batches` gets neither limit, and so what it got before.

**Tests that waited for phase two** would have passed without their fault. In the lab and the simulation, a step that the round lacks now comes when decryption does. One test of remixes did fail:
it lost the second committee's disks, and a lone batch has only the first.
