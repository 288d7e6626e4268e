# One node, one interface

2027-01-05. In force. It replaces what [host-and-core](host-and-core.md) says of how a driver calls the core.

**The problem.** The rules around the cutoff were in `Ledger`, with 44 public methods and contracts in comments, such as "call `save_extensions` before the vote
leaves". Some rules were in the server, where the simulator never ran them. At 06a8b35 four were removed at once, and the 78 rehearsals that were run still passed:
saving a vote for the seal before sending it, waiting for lost blobs, withholding shares after a fork, and reading relayed ballots before reporting "drained".

**What was done.** `Core` is now the only way to change a node's state, as a connection is in quinn-proto. Heartbeats, the queue of relayed ballots, readiness,
the rule for retiring and the checking of bundles moved into it from the server.

| | before | after |
|---|---|---|
| methods that a driver calls for decisions | 44 of `Ledger`, and those of `Mixer`, `Presence`, `ClockCheck` and `fork` | 18 of `Core` |
| methods that only read | among those 44 | 10 of `LedgerView` |
| places that dispatch gossip | 3, and 2 more in tests | 1 |
| locks on a round's decisions | 5 in `core`, 6 in the server | 11 in `core`, 1 in the server |
| `core` depends on tokio | yes | no |
| closures in a thousand lines, `core` and `board` | 71 and 45 | 51 and 43 |
| closures over `it`, in both | 98 | 0 |
| inline comments in a thousand lines, `core` and `board` | 13 and 10 | 17 and 10 |

There are no fewer locks, but none is a driver's business any more. Closures were counted by a pattern, over all lines but the tests', before (2ba92a0) and after.
Libraries that we take as models have 9 to 22 closures and 40 to 72 comments in a thousand lines, so we are still far from them. The new `core/node` has 10 closures in a thousand lines.

## What was weighed

These were decided on paper. Only the chosen form was built.

- **One lock, or one task, around the whole core,** as quinn does. A ballot's check takes 0.1 ms and applying a full block far longer, so receipts would queue behind
  both. Each part keeps its own lock, and every method takes `&self`.
- **A list of effects in order,** `[Persist(bytes), Send(vote)]`. A driver can still reorder or skip one. And bytes that are made early go stale: of two threads,
  the slower could replace a newer journal entry with an older. `Unsaved<T>` gives up its value only through `save`, and makes the bytes under the write's lock.
- **The core writing by itself.** It is as safe, and hides which calls block. With `Unsaved` the driver picks the thread.
- **One `handle` for everything.** A vote, an admission and a plan have different answers, so callers would match on answers that cannot occur. Only events whose
  answer is `Effects` share it.
- **Hiding `Peers` too.** Downloads take six calls of their own, so `Core::peers` lends that part out, as quinn lends its streams. And `plan` takes a `Contact`
  from the driver, because the simulator scales blobs' sizes in it. Both are leaks in the interface.

## That nothing changed

Of 59 random seeds, all came to the same ending before and after (3a548f8), and 18 to the very same trace. The simulator now also runs what only the server
did: real heartbeats, the penalty for a forged relay, and replayed blocks as a sign of life. No test's seed or limit changed. The later rewriting of the scheduler, the mixer
and the downloads left all 59 traces the same.

Intake is as fast, within the noise of a crowded host. Five servers on three cores took 2,000 ballots a second for eight seconds, in builds of the test profile,
seven times each, alternately ([the runs](../bench/results/one-interface-intake.csv)). It was not measured at full size.

| median (range) | before | after |
|---|---|---|
| slowest 1% of receipts | 152 ms (134 to 191) | 152 ms (146 to 184) |
| CPU of all nodes in the window | 9.6 s (9.0 to 10.6) | 10.1 s (8.8 to 10.8) |

    parmix-lab workload -n 16000 --window-s 8 --steady --tidy --comment-bytes 0 --servers 5 --tolerate 1 --witnesses 0 --seed 1 w
    parmix-lab rehearse w --out o --no-mirror --no-receipts

## What it found

- Each of the four rules is now a patch in `tests/mutations` that a test catches in seconds. There are 23 new patches in all, for these and for other rules that had none.
- **A fork could still go unnoticed.** The first test of `board/rivals.rs` brings a node from one side of a resting fork to the other. If that node has also lost its journal,
  it takes its latest finalization from its new peers. Its heartbeats then named their block, while it stored the other side's. Nodes now compare what they store.
- **A patch that applies may be no mutation.** Three had slid to another place by `patch`'s fuzz, and no longer compiled. `--only-apply` cannot see that; a full run does.
- **A wrong guess.** A rehearsal reported a false shuffle just after the change. Its harness had rebuilt `parmix` from a tree with another format while it ran. On one build it passes.
