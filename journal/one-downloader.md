# One downloader, which judges no source by its speed

2027-01-08. In force.

**The problem.** The commands and the audit page each had a downloader that fetched whole files, which it could not check before their end. So each guessed from a node's speed whether to race another,
and liars gamed the guess: [122](bugs/bug-122-a-slow-first-node.md), [126](bugs/bug-126-padded-pages.md), [167](bugs/bug-167-empty-pages.md), [168](bugs/bug-168-a-liar-who-wins-each-race.md). The roll was held in memory,
which is 1.7 GB for 52 million members, and the board came one page at a time.

**The choice.** `crates/download` has no I/O, and asks for [pieces of 1 MiB that prove themselves](a-folder-is-a-mirror.md).

- A source gets a piece only when it has room, so a fast one does more without anybody comparing speeds.
- A second source is asked for a piece once it has been out for 0.7 s, and for three times as long as *that second source* last needed. Nothing that the first does enters into this.
  The first request stays open.
- A second request is dropped if its own pace shows that the first was not late.

**Numbers**, from the seeded simulation in `crates/download/tests/sources`: sources of 100 Mbit/s, 40 ms away, and a reader with 1 Gbit/s. None is from real machines.

| | |
|---|---|
| a blob of 20 MiB, from one source and from four | 1.94 s and 0.58 s |
| 15 MB of board, from one and from eleven | 1.41 s and 0.48 s |
| the blob, in 200 worlds with up to five liars among eleven | median 0.87 s, worst 4.7 s |
| 600 blocks, in the same worlds | median 1.6 s, nine in ten within 2.7 s |
| from a block's finality until a follower has it | median 60 ms, worst 90 ms |
| the same, with three sources that hold each answer back for 650 ms | median 130 ms, worst 760 ms |
| bytes fetched twice, for 20 pieces on a link of 100 kB/s | 0.5% |

**What failed.**

- The first design knew nothing of a request until it ended, and only doubled the wait for each further copy. On paper, a link of 100 kB/s then gets each piece from five nodes, since an idle source that has
  never been tried always looks better. So the downloader hears of bytes as they come, and a copy backs off. Each idle source still tries once: a single piece on that link takes 14.6 s, and not 10.5.
- The board was first cut into runs by the size of the blocks before. Where small blocks give way to large ones, a run of many MiB was then read one piece after another: 1.09 s from eleven sources.
  The rest of a run is now cut anew after each full piece, which gives 0.48 s.
- A mirror that gave one block at a time was never late, so it was kept, and the 600 blocks took 48 s. After a short answer the others are now asked first.
- Ranking sources by their number of failures lets a liar save up: it stalls for a while, and is then asked many times running. They go by the time of their last failure.

**What is left.** A source that the user has chosen (`--mirror`, `--cache`, `--from`) is kept for as long as it is never late. One that holds each answer back for 650 ms makes the 600 blocks take 12 s.
Nodes still fetch from each other with `core/peers`, which also announces pieces, passes on a blob that is still arriving, and puts the mix first.

**The audit page** runs the same crate in its leading worker. Its script only makes the requests, on the page's own thread, with the guards against compressed answers that it had.
The module grew from 2.07 to 2.24 MB, together with other changes of that day.
