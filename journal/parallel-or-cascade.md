# Parallel mixing, or a cascade

2027-01-04. In force, but for its last paragraph: see [one-phase-for-one-batch](one-phase-for-one-batch.md).

The project rests on the claim that nine batches in parallel beat one batch passed from server to server. They do, by 2.4
times, and the cascade is the cheaper of the two.

## A first try, which was no cascade

We set the number of batches to one, on one 32-core host without IFMA, with `--threads 3` so that no server could borrow the
others' cores. 36,000 ballots, `ee59d25`; `bench/run.py batches`.

| | nine batches | one batch |
|---|---|---|
| cutoff to result, s | 10.6, 11.6, 11.1 | 28.8, 31.2 |
| with three servers killed, s | 14.7, 15.8 | 26.6, 28.9 |
| CPU of all nodes, s | 267, 283, 282 | 208, 225 |
| CPU of the busiest server, s | 30, 32, 32 | 43, 46 |
| the largest server, MiB | 136, 135, 138 | 201, 197 |

That favoured us: one batch still goes through both phases, eight shuffles, where a cascade needs T+1 = 4. We guessed that a
true one would take 20 s against 11, a factor of 1.8, and concluded that deaths cost it nothing.

## The true cascade

Commit `2ef3f3a`, built with `--features cascade`, has one batch and four shuffles; the next commit takes it out. It keeps
shuffling in advance, and makes its generators during the window.

Left at that, four servers would give shares of the whole batch and one would combine them, while five stood idle. So the last
shuffle is cut into nine pieces, which all nine servers decrypt as they would nine batches. We measured both forms.

Nine 8-core servers with IFMA and two witnesses, each on its own virtual machine, with 40 ms round trips and no mirrors.
400,000 ballots with 140-byte comments. The cases took turns, the nine batches at `2ed7b14`, and every record passed its own
build's `parmix verify`. The machines slowed as the hour went on, so compare first with first.
[The commands](version-1-benchmarks.md#trade-offs), and [every run](../bench/results/trade-offs.csv).

| | nine batches | cascade | cascade, decrypted whole |
|---|---|---|---|
| cutoff to result, s | 17.6, 20.3, 21.4 | 45.6, 48.9, 50.8 | 57.7, 61.1, 64.3 |
| of which decryption | 4.2, 5.5, 5.7 | 5.7, 6.2, 5.9 | 14.0, 14.2, 15.2 |
| with three servers lost, s | 29.2, 31.7, 30.0 | 55.7, 57.0, 57.9 | |
| CPU of all nodes, s | 692, 867, 896 | 489, 533, 572 | 527, 550, 555 |
| CPU of the busiest server, s | 91, 103, 117 | 95, 100, 106 | 129, 135, 142 |
| MiB that a server receives: mean, most | 433, 438 | 262, 472 | 213, 514 |
| the largest server, MiB | 575, 618, 592 | 734, 733, 725 | 899, 917, 905 |
| the record, MiB | 1,078 | 639 | 639 |
| `parmix verify` on 8 cores, s | 11.3, 7.8, 10.1 | 9.3, 7.6, 8.4 | 6.7, 8.4, 6.4 |
| its peak, MiB | 403, 373, 386 | 1,129, 1,141, 1,138 | 1,171, 1,180, 1,117 |
| bits that the worst hidden sender loses, 40% known | 0.0002 at most | 0 | 0 |

Servers 2, 3 and 4 were killed once three eighths of the shuffles were accepted. For the cascade that was after its second,
and they were the author of the third and two of its checkers. The run of 64.3 s was disturbed by the setting up of another
round, which we started by mistake.

## What it shows

Nine batches are 2.4 to 2.6 times faster, and 1.8 to 1.9 times with three servers lost. They pay with 1.5 times the CPU and 1.7
times the record.

The most that they could gain is 4.5: nine servers at once, for twice the shuffles. Up to decryption they gain 2.9, since each
server also checks three shuffles for each that it makes, where a cascade's checkers have nothing else to do. Decryption is the
same work on both sides.

In its best run the cascade spent 30 s in four shuffles, and 10 s handing each to the next server and checking the last.
Streaming could hide some of those 10; without any of them it would still take twice our time.

Both guesses were wrong. The factor is 2.4 and not 1.8, and deaths do cost a cascade, 1.2 times, when they strike servers that
it is using. They cost nine batches 1.5 times.

## The choice

We keep parallel mixing, for time. We had also counted on memory, but at this size a cascade's server needs only a quarter
more; it is the verifier that needs three times as much. We did not run the cascade at 2.4 million. In proportion it would take
nearly five minutes, against a target of three.

A round so small that it has one batch still runs both phases. Skipping the second would save it a few seconds, and would add a
second shape of round to the specification and to both verifiers.
