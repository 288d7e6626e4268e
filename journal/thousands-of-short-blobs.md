# Thousands of short blobs

2027-01-10. In force. It follows [hundreds-of-constituencies](hundreds-of-constituencies.md).

## Where the time went

20,000 ballots in 1,000 constituencies make 2,000 tracks of about ten rows. Nine servers, two witnesses, the auditor and the lab shared seven cores of a Zen 5 with IFMA, 40 ms apart. Other work used the disk, and the cores' second threads.

    parmix-lab workload vote --node-round-trip-ms 40 -n 20000 --comment-bytes 0 --constituencies 1000 --by-constituency --seed 1
    taskset -c 0-6 parmix-lab rehearse vote --out out --no-mirror --no-receipts

`460b63dc` was verified **73 s** after the cutoff: 41 s of shuffles, 25 s of decryption, and 7 s more for the auditor. All servers end each phase together, so there is no other tail. About 5.7 of the cores were busy.

**The limit.** A track has 24 statements, which 11 nodes check and apply; 4 shuffles, 12 checks, 4 shares and 4 endorsements; and 56 files. Its arithmetic is about 30 ms, so the round needs 60 s of CPU, or **9 s** of seven cores.

| of about 390 s of CPU, by a profile | s |
|---|---|
| the jobs' own code | 42 |
| 112,000 files, each with two syncs | 45 |
| switching threads, and waking them | 45 |
| the allocator | 50 |
| planning | 25 |
| hearing statements, and trying each again after every block | 25 |
| each node's health and status, which read through the whole record | 20 |
| 90,000 requests for one blob each, with the lab's delays | 40 |
| the auditor | 35 |
| consensus, the lab's 548,000 lines of events, and the rest | 60 |
