# Thousands of short blobs

2027-01-10. In force. It follows [hundreds-of-constituencies](hundreds-of-constituencies.md).

## Where the time went

20,000 ballots in 1,000 constituencies make 2,000 tracks of about ten rows. Nine servers, two witnesses, the auditor and the lab shared seven cores of a Zen 5 with IFMA, 40 ms apart. Other work used the disk, and the cores' second threads.

    parmix-lab workload vote --node-round-trip-ms 40 -n 20000 --comment-bytes 0 --constituencies 1000 --by-constituency --seed 1
    taskset -c 0-6 parmix-lab rehearse vote --out out --no-mirror --no-receipts

`460b63dc` was verified **73 s** after the cutoff: 41 s of shuffles, 25 s of decryption, and 7 s more for the auditor. All servers end each phase together, so there is no other tail. About 5.7 of the cores were busy.

**The limit.** A track has 24 statements, which 11 nodes check and apply; 4 shuffles, 12 checks, 4 shares and 4 endorsements; and 56 files. Its arithmetic is about 30 ms, so the round needs 60 s of CPU, or **9 s** of seven cores.

The profile's stacks were cut off in the C library, so these parts are rough.

| of about 390 s of CPU | s |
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

The machines were busy, and not with arithmetic. So each needs less to do.

## What changed

The host's other work moved a run's CPU by up to 1.6 times. So **no change was timed by itself,** and each figure is that code's part of the profile, before and after.
The later profiles were unwound by frame pointers, which gives a system call no caller. So the lab's delays look smaller in them than they are.

| change | its part, s |
|---|---|
| Once a folder has had 256 short files, further ones are appended to a log that all writers sync together (`server/short_files.rs`). The files are written unsynced | syncs and opening: 37 → 13 |
| A shuffle's two entries in the journal share a sync, and so do its blobs | 8 syncs in turn → 2, by count |
| The short blobs that one pass asks of one peer share a request, and those that arrive together share a write | a test holds it under half a request a blob; the lab's delays 15 → 3 |
| What a server owes is looked for only in tracks that have changed, unless the disk has lost a blob. The auditor finds new offers in the same way | health 11 → under 1; the auditor in all 35 → 22 to 24 |
| A waiting statement is tried again only if its track has changed, and one draft serves many | 13 → 11, most of which is the first check of each endorsement |
| Commitments to 16 values or fewer are dalek's, and a verifier's join its other points in one sum | a track's arithmetic: 0.81 of the time, in three runs of `ballot_costs 10 1` in turn |
| 576 tracks have duties at a time, where 288 had, and a block waits for up to 256 statements | consensus 4.8 → 3.5, but **planning 20 → 26** |
| Among 400 small tracks or more, nobody foresees others' downloads | about 5 of those 26, by count; each step waits a round trip more |
| A small job goes straight to its thread, and the events of a block are one write | not told apart |
| The auditor asks a node for eight short blobs at once, and syncs a record of 2,048 files or more in one go. Nodes serve those blobs with no turn to another thread | from the result to the verdict: 7 s → 1 to 2 |

**Why a log beside the files.** Packing blobs into one file would also save making 112,000 files, which is 8 s. But operators copy `blobs` between nodes and records, and a finished round is served from that folder with nothing loaded.
Syncing the whole file system for each group would wait for whatever else writes to that disk. It is done only to end a log: at a start, at 16 MiB, and before a node notes its copy as whole.

**What it costs.** Short blobs are written twice. A node of an earlier release answers a shared request with its first blob only, and the others then take a round trip more. Such a release does not read the log, so a node must start once after a power cut before it goes back.
The auditor's one sync waits for others' writes too. The largest server held 173 to 187 MiB, where it held 177.

## Every run

| build | the host's load | cutoff to verified, s | CPU: servers; auditor, s |
|---|---|---|---|
| 0.6.0 | 150; 100 to 150 | 81; 117 | 337; 34, and 416; 40 |
| `460b63dc` | 130 to 190 | 73 | 354; 35 |
| the log, shared requests, no scans, the auditor | 150 | 48 | 225; 24 |
| and the wider window; the same in a RAM disk | 190 | 56; 56 | 229; 22, and 221; 22 |
| all of it, in a debug build | 150 to 190 | 55 | 240; 28 |
| the same at a quieter time; and in a RAM disk, with a larger cache in glibc | 100 to 130 | **34;** 29 | 153; 18, and 144; 18 |
| a release with [864 tracks at a time](patches/a-window-of-96-tracks.patch) | 100 or more | 49 | 256; 26 |

Every run was exact, and made no shuffle twice. Under like load the servers need about two thirds of 0.6.0's CPU. **Three times as fast is not shown by these runs,** and only a quiet machine can say how near it is.

**Wrong guesses.** We took the second run's 56 s for the disk, whose syncs then took 75 ms. A RAM disk gave the same: compilers had a third of our cores, since the kernel shares them by session and not by priority. The wider window was kept on the strength of the timeline below, and has no measured gain.
A larger cache in glibc left the C library at 16% of the profile.

## What stands in the way

In the run of 34 s, five of the seven cores were busy, and a step took 1.45 s, so 576 tracks gave 400 shuffles a second:

| the shuffle, of which syncs 107 | to the next plan | its block, and the checkers' downloads | to the checks | to acceptance | to the next step |
|---|---|---|---|---|---|
| 128 ms | 61 | 569 | 177 | 341 | 182 |

Each of those waits for a pass that decides everything afresh, and pauses up to 100 ms. A wider window makes every pass longer. So the next step is a plan that looks only at the tracks that have changed.
The rest is flat. Of 250 s, the jobs have 46, the allocator 27, threads' switches 25, planning 20, hearing statements 19, and the lab's own watching 12. No other part has over 10.

The lab's judge took 55 s after each such round, since it asked for each of 90,000 reports whether all tracks were mixed. It now takes 5.

## In turn with 0.6.0

Release builds on another host took 55.4 to 59.1 s, against 75.9 to 79.1 s for 0.6.0. They ran beside other loaded rounds, were timed until the auditor ended, and were not judged. **That is 1.3 times as fast, where 3 was asked.**
