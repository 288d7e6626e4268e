# Three crates out of the server, one type for the vote, and metrics from the library

2027-01-10. In force. The target for lines is missed.

## The crates

`office` and `console` waited for `server`, and so for consensus, to compile. They used it for durable files, text, the time of day, and four single names.

| crate | moved there | why not elsewhere |
|---|---|---|
| `port` | `net`, `tls`, `capacity` | It took only `listen` from `board`, and one duration from `core`, which is now an argument |
| `system` | `durable`, `text`, `unix_ms`, `gzip`, `listen`, threads | `api` and `store` are published, and these are not fit for that |
| `budget` | `memory`, `needs` | The organiser is warned of a round that needs too much memory. In `system` it would have made `board` wait for `record` |

The check of a `host:port` was the consensus library's. `system` has one of its own, and a test in `board` holds the two together. The hook that fills a test's disk is now a feature, since `cfg(test)` does not cross crates.

## The lines

| source, with its inner tests | 0.5.0 | when this was written |
|---|---|---|
| `server`, with `port`, `system` and `budget` | 26,078 | 29,729 |
| `office` | 21,273 | 25,500 |

Both have grown by what version 5 added: the desk's store and its upgrade, general meetings, the line's proofs, presence, hints, and the simulation of a node's life. `duplicates` finds no logic written twice in them, only routes' annotations and runs of constants. To be smaller than 0.5.0 they would have to lose features.

## Which vote is meant

`Folder::round` gave the folder's manifest as a `Round`, with which any code could make a client. It is now `Folder::proposed`, whose type no act takes. Withdrawals, the turnout and the result take an `InForce`, which only `organiser/in_force.rs` makes, from the board's answer. That also holds the contract that the folder is settled before its record is verified.
A desk's round comes from the agenda already (`issuer/which.rs`). Three places in `office` still mean the folder's own round, and say so with `into_round`.

Going through the callers found **bug 1065.** The console numbered a question by a correction that waited, and withdrew the candidate from that number in the round in force. If the correction had swapped two elections, it offered the wrong one, though under its true title.

While the board is silent, `InForce::ask` gives the folder's own round, as before. We did not make `--round` compulsory for an operator's statements, as the study proposed: it would break the guide of 0.5.0, and those commands already refuse if two rounds could be meant.

## Metrics

The host wrote its gauges by hand, asked each round's router for a page, and merged the texts. Now all add samples to one collector of the library's. Its families cannot be nested, so a round counts its answers in a plain map. The names, and the way that numbers are written, are the same.

## Threads

Building every pool at the start, as the study proposed, does not fit: each register has a runtime of its own so that it can be stopped whole, and tokio starts blocking threads as it needs them. So each refusal has the same plain words (`system/threads.rs`), and a register that gets no thread starts again every 2 s. A register's thread was a bare "os error 11", a task's was "a bug", and a checkpoint's went unsaid (bug 1066).
