# When to take over another server's step

2027-01-04. In force, with the additions of [full-links](full-links.md) and [one-scheduler](one-scheduler.md).

## The problem

Taking over too late is the whole cost of a failure. Taking over too early doubles the work of a cluster that is slow
because it is busy, which makes it slower still. A step takes 10 ms in a test and many seconds at full size, and ten
times that on a thin link, so no constant serves.

## What we built

Two signals, because there are two kinds of failure.

- **Silence.** Each node sends a pulse four times a second. One that is silent for 1.25 s (a little more with large
  batches) is passed over at once, however long a step takes. This catches kills, pauses and cuts.
- **Lateness.** A slow or lying server still pulses. It is late after 1.5 s plus three times the *median* that this node
  has seen for that kind of duty. Batches run side by side, so by the time one is late the others have set the pace.
  Fewer than T+1 deliveries teach nothing, since they could all be liars'.

Three details came from walking through failures by hand:

- With a dead server, its neighbour has two batches. Its time counts from its last delivery, so a queue is not lateness.
- A server that was late *and then beaten* is called last from then on, so a slow server costs one wait and not eight.
  Lateness alone is not enough: when an author withholds its blobs, all its checkers look late.
- A node that is paused or cut off sees everyone else fall silent. Its clocks stand still while it is stopped or sees no
  blocks, so it does not wake up and shuffle every batch.

Each node keeps its own rota, and they may disagree. That costs a duplicate or a wait, never a promise: the state machine
alone enforces distinct servers. Putting suspicions on the board would give one view, but costs a block or two for every
failure, and a rule that the verifier would have to know.

A server runs one shuffle at a time, on all its cores. Two at once would finish together and go on to the next server
together, so one dead server would double every step of the phase. One after the other, they fall into a pipeline, and the
phase takes five steps' time instead of four.

## What running it taught

- Liars could stretch the wait with offers that nobody had asked for: see [attack-review](attack-review.md).
- On full links, working servers looked absent: see [following-the-bottleneck](following-the-bottleneck.md#thin-links).

## Full links

At full size, with each machine capped at 100 Mbit/s in both directions, a round choked. The logs fit this story. Blobs held up the board for over
5 s, so every server said that it could not work. When a block came, each was in step at once but still had its neighbours' old pulses. Six
took over steps that were already on offer, the rival blobs filled the links further, and it happened again. For one limit of silence after a stall, a
server that is heard from now counts as able to work. Nothing yet limited rival offers once links were full.

With that change, the same seed and caps on other machines gave a result in 406 s, with exactly 72 shuffles. That is weak evidence. The board made more than
a block a second, where in the choked round it had made one in two or three, and in the last two minutes, the only ones that we watched, no gap reached 3 s. The change
may never have acted.

The same runs showed that shares are given up on too soon: 2 and 5 spare ones of 36 on fast links, and 26 on thin ones. We tried counting a share's time from
when its combiner had finished its own shares. In simulation that saved none of three spare shares, and broke the bound on three withholders, so it is not in.

Both were mended later, with changes to the rules above: see [full-links](full-links.md).

## Spreading orphaned batches

In the timeline of 1.2 million ballots on eleven machines, with servers 2, 3 and 4 killed, server 5 began four batches of the second
phase. Four servers then made seven shuffles and seven shares while two made four, and one combined four outputs in a row. The round
took 70 s against 49. We had [turned down even spreading](following-the-bottleneck.md#three-servers-lost) because it needs agreement on
who is dead. But the second phase begins only when the first is final, and the board then shows who was skipped at its last step and
vouched for nothing there. `core/scheduler/order.rs` deals those servers' batches evenly over the rest, and decryption follows the last author.

Our first rule counted everyone who was skipped. A liar who won a step out of turn then made an honest server look dead, and a fault test
failed; hence the vouches.

The same timelines showed two smaller things. A combiner fetched no share until all four were offered, and now fetches each as it comes. And a
healthy round combined one output twice, because a server that was still making shares was counted late with its output.

400,000 ballots on eleven machines with those three killed, the builds taking turns:

| | seconds to the result | the busiest server's MiB |
|---|---|---|
| the ring, `d74a317` | 27.7, 27.7, 26.9 | 630 to 636 |
| all three changes, `d41a4f9` | 25.1, 25.4, 24.5 | 566 to 573 |

What is left is the phase in which the servers die: its orphans still queue at the first server after the gap, for about an eighth of
that round. Spreading those would have to rest on pulses.

Fetching shares early also broke a test in which three neighbours withhold their outputs. It had passed by luck: on twelve other seeds the
code before took 51 to 55 s against a bound of 48. A server was still waited for with one offer while another of its offers was overdue. It no
longer is, and those seeds take 37 to 39 s.
