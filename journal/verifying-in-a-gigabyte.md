# Verifying in a gigabyte, and without the record

2027-01-05. In force. It adds to [following-a-round](following-a-round.md).

**The problem.** An auditor of 2.4 million ballots held 3.5 GiB of memory and 7 GB of disk. The memory was the inputs and their index, the roll,
up to 1.5 GiB of checks, 640 MiB of square roots and 384 MiB of downloads.

**Memory.** The inputs and the roll now go in [the nodes' own store](inputs-on-disk.md). The checks get 320 MiB, the roots 224 and the downloads 192. A smaller cache of
roots would cost a second decoding of every batch, so ready checks now run lowest batch first. A verifier that has fallen behind then follows one batch down its steps,
and finds each input still cached. One that keeps up has time to spare. We did not time that order by itself.

Our wrong guess was that these sums would be the whole of it. They come to about 800 MiB, and the first run at full size had reached 1,546 MiB halfway through
the comments. Batches of 25 MB are just under the size from which glibc maps memory by itself, so each thread's heap kept its largest. The verifier now sets the
allocator as a small node does. [The benchmarks](../docs/benchmarks.md) have the result.

**Disk.** With no folder, `verify --follow` keeps no blocks, and throws a blob away once nothing will read it.

| option | why not, or why |
|---|---|
| Keep the last few blobs, and fetch again on a miss | Between the phases every batch needs a part of every other, so any small window fetches a layer twice. |
| Count the checks that will read each blob | Chosen. About one layer of each track is on disk, and sixteen checks may be open at once. |

The first count kept three blobs too many in a round of three batches. It assumed that a shuffle's check is announced before that of the next step. Between the
phases a verifier that starts late hears of them in the other order. A blob now has a flag for each, and goes when they agree. A test counts what is left, and what was fetched.

A stream cannot be resumed, starts again after a remix, and leaves no evidence of a wrong record. The command says so.
