# The early seal

2027-01-08. In force.

**The problem.** The servers idle through the window, and do all eight shuffles after the cutoff. Only phase two must wait for the last ballot. But batches must not follow the order of
arrival: an attacker who fills a victim's first batch learns which output batch the victim went to, which is 4.17 bits with 18 batches. [Spec 3.19](../docs/spec.md#319-the-early-seal) has the rules.

## Where the first draft of the format was changed

| | the draft | built | why |
|---|---|---|---|
| Batches of phase two | from N, at the real seal | from 1.5·E, at the early seal | Step T's offer names a blob for each batch of phase two, so an early batch must know their number. The draft needed blobs that are read in ranges, in three downloaders. The price: work is also dropped if N outgrows that room, and a vast roll with a low turnout gets up to half as many batches again as it needs. |
| Held back | 1/16 | 1/16, or the cover for four late batches if that is more | With 1/16 and few late inputs, the rule allows no late batch below 184,000 inputs, so that work was always dropped. At 500,000 it allowed two, and most servers would have waited for them. |
| Numbers | early batches from 2³¹; late ones share those of phase two | early, late, and then all others | A batch has one size and one range of steps, so the worker, the one-shuffle journal and the verifier's checks did not change. |
| The order | a Feistel network, with no table | Fisher and Yates, as before | The table is 4 bytes an input, and every old vector stays. |
| The crowd h | 100·(B + 60) | `min_cell`·(B + min(`min_cell`, 60)) | The same by default, and a test can have an early seal with 41 inputs. |

In the state machine the early work is an ordinary mix that has only early batches, and the real coin replaces it with one that inherits its offers. So scheduling, repair, blame and the
following auditor worked almost unchanged. A lost early blob waits for the real coin and is then an ordinary remix.

## What it leaks

Bits that the worst sender loses with two fifths known, at the defaults. A separate model drew the cells hypergeometrically, with the known inputs first and then last; each figure is the worst of 40 draws.
It had cover for two late batches, where the rule now has four.

| inputs | 40% early | 55% | 70% | 94% | all |
|---|---|---|---|---|---|
| 200,000 | dropped | 0.0014 | 0.0010 | 0.0007 | 0.0008 |
| 500,000 | dropped | 0.0017 | 0.0014 | 0.0010 | 0.0008 |
| 2.4 million | dropped | 0.0009 | 0.0028 | 0.0019 | 0.0012 |
| 12 million | dropped | dropped | 0.0040 | 0.0008 | 0.0006 |

A test holds the product's own report under 0.01 bit from 150,000 to 2.4 million inputs. Two layouts that the rule refuses lose over 2 bits in that report: a flood before the early seal, and late batches with hardly any cover.
The rule covers two fifths known, or `assumed_known` if that is more. **At 90% known an early seal can cost whole bits,** where a round without one loses next to nothing. The report's fourth scenario shows it, [since bug 367](bugs/bug-367-a-report-with-no-victim.md). [The review](reviewing-the-early-seal.md) has figures that were worked out independently.

## Yielding to intake

- **Cores.** Jobs before the seal run in the pool at nice 19.
- **Links.** Downloads keep 2.7 round trips' worth in flight, and at least 200 ms' worth. Each step of a receipt waits in that queue. Until the seal it is 1.3 round trips, and at least 20 ms.
  Two other ways were turned down on paper. Pausing downloads makes honest servers look late. Capping the rate at half the best seen never learns a better rate once every sender does it.
- **Mirrors** start on the board and the early work once the servers have finished it, one blob at a time, and stop at the seal.

## The store

A batch has rows on nearly every page, so B batches read the file B times. From 32 batches on, one pass now sorts the rows into a scratch copy. With 12 million rows of 192 bytes in 64 batches that took 12.5 s against 53.2.
With 4 million in 22 it took 21.8 s against 12.1, so the limit was raised from the 20 first guessed. Both are single runs on two threads, in a RAM disk, on a host whose load swung between 60 and 160.

Rows had only been read after the last append. A reader that had let go of the lock could now meet a page that intake had just rewritten, and call the disk damaged. It reads again under the lock. That was found by reading, and no test shows it.

## What went wrong on the way

- A follower calls for early shuffles as it reads the board, and the servers delete them if they are dropped. Those checks are now withdrawn. The test of that found that a streaming verifier then failed to delete a blob that had never come.
- The simulation first showed no gain: 4,450 ms against 4,321. Its model gave every batch of a track the same time, whatever its size.
- With batches that follow the turnout and 48 MiB for each, a turnout of 1.77 million had larger batches than a full one of 2.4 million, and the memory estimate passed 1 GiB. The default `batch_rows` is now the size at a full turnout.

## What it gains

By count, with 5.7% of the inputs late: of every 8 shuffles that an input needs, 4.6 are left after the cutoff at 500,000 inputs, and 4.5 at 2.4 million. Decryption is unchanged, and so is the total.

That has not been timed at full size. These runs asked only what it costs intake: 15,000 ballots at 350 a second, on links of 50 Mbit/s and 40 ms, with every node on the same four cores of an overloaded host.

    bench/thin_links.py b9+apart --mbit 50 --from-start -n 15000 --rate 350 --threads 2 --after-s 45 --early-seal-s 14

| | host's load at the end | receipts at p50, ms | at p99, ms | cutoff to verified, s |
|---|---|---|---|---|
| no early seal | 101 | 313 | 464 | 12.8 |
| early seal, no mirrors | 106 | 299 | 459 | 11.9 |
| early seal | 176 | 363 | **1,503** | 12.4 |
| early seal, again | 151 | 305 | 471 | 13.5 |

In the bad run no link's queue passed 20 ms during the early work, so the cause was not the links. It may have been the host, or threads at nice 19 that starve while they hold a lock. It needs an idle machine to tell.
A round this small gains nothing, and by default it has no early seal.

## Batch numbers

Every batch number of 3.8 is raised by the count of early and late batches, even if the early work is dropped. Otherwise a server could shuffle twice under one number, with two inputs.
