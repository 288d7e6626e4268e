# A core, a round and a host

2027-01-05. In force, but for how a driver calls the core, which [one-interface](one-interface.md) replaces.

## The problem

A round's decisions were spread over two crates and five modules, so the simulator had its own copies of admission and of downloading. One function
owned signals, runtimes, ports and the round, and every task was a method of one `Node`. `http`, `node` and `transfer` imported each other.

## What we chose

- **`parmix-core` is a crate,** so that the compiler keeps sockets and the board's engine out of it. `Proposal` and `Verdict` moved to
  `parmix-protocol` for that.
- **It has two halves, not one state machine behind one lock.** Request threads share the ledger, at up to 25,000 submissions a second, while the mixer is
  polled by one task. We did not build the single lock, so that is a judgement and not a measurement.
- **The host lends a round its clock and threads, and gets routes back.** A round's tasks end when `RunningRound` is dropped. The board's port
  belonged to the round, until the host came to run [many rounds](many-rounds.md).
- **Gossip, mixing, the results and the mirror are structs of their own.** `Node` is what request handlers and the status see.

## What it cost

We meant the node to get no larger, and it did. Counting lines of code in `server`, `core` and `board`, without comments and tests, the commits that only
rearranged it took 7,432 to about 8,120. Of those 690, splitting the board's `Node` added 394, moving the download rules into the core 166, the host 79 and
admission 69. Smaller parts need more imports and constructors. The simulator lost its copies, which is not counted here.
