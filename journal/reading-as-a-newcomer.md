# Version 2, read as a newcomer

2027-01-05. In force.

After the node was rearranged, the repository was read independently, starting from the README. The reading followed one ballot through
the code of intake and the front of the scheduler, and then took in every comment under the crates' `src/`. It did not cover `web/`,
`verifier/` or `checker/`, and it is no review of correctness.

## One ballot

1. `server/http/intake.rs` takes a permit from a quota and parses the body. Its signature and proof are checked together
   with those of other requests. `core/ledger/admission.rs` answers "decided", "retry", "accepted" or "wait", and pools the ballot.
2. `Ledger::tick` relays it, through the server's gossip (now `server/node/driver.rs`). The request waits for final blocks.
3. The `board` crate asks its `App` for a block. `ledger/proposing.rs` fills it, `ledger/voting.rs` judges it, and `Ledger::finalize`
   applies it to `protocol/state`. `http/certified.rs` makes the receipt.
4. `core/drain` decides when to seal. The coin assigns the ballot to a batch.
5. Eight times: the scheduler calls a server, its mixer starts a job, the worker offers a shuffle, and T others vouch for it.
6. `AcceptedMix` allows shares, one server combines them, and `server/node/results.rs` adds up the tallies.

## Where a change goes

**A timeout rule** goes in `Scheduler::can_count_on`, with its constant in `core/tuning.rs`. **A statement** goes in
`protocol::Statement` and `Progress::apply`, in the specification and the second verifier, and in a `Job`. The front page of
`parmix-core` said both, and was the most useful page in the repository. It left out that the drain and the board keep their timeouts
elsewhere, that an extension is a statement made without a job, and that the two judges decode statements too. It now says so.

## What was hard, and is mended

| what | now |
|---|---|
| The map's path of a ballot never named the `board` crate or where it calls the ledger, and skipped the batch check, confirmation and the second track. It said that `simd` handles only public points. | corrected |
| `docs/security.md` named four tests that no longer exist. | their present names |
| `make check` failed, on an import circle among the lab's lies and on a mutation patch that no longer applied. | both mended |
| `status.phase` was a `Stage`, while a phase is half of the mix. | `status.stage`. JSON, logs and metrics are unchanged |
| `Node` was a running node and a line of the manifest. `Replica` was a node's board and the board's application. `Progress` was the state machine's and a progress bar. `stage.rs` held a test bed. | `NodeInfo`, `BoardApp`, `ProgressDisplay`, `testbed.rs` |
| The lab spoke of the theatre: `Plot`, `Scheme`, `Whisper`, `blurts`, `Crooked`, `Act`, `Booking`, `Odometer`. A test waited for its `turn()`. | `TimedLie`, `LiarPlan`, `TargetedStatement`, `unprompted`, `LiarWiring`, `RunState`, `MixChange`, `UsageTotal`, `cluster_permit()` |
| A "rival" was a member's second ballot, a second offer, and a second download. | downloads are *hedged*, as elsewhere |
| The glossary lacked body, view, grace, pool, slot, round secret and spot check, and claimed one meaning for every word. | added, with a table of the words that have two |
| About 200 comments could not be understood alone. | rewritten |

Those comments had three faults. Most began with a pronoun whose noun was the line below or the comment above: "So is every
submission that it held". Some gave a reason and left out the action: "Or a client that sends requests back to back would keep this
thread". A few were metaphors: "The joints of a node". The cryptography needed almost nothing.

Pulse, rota, chore, brake, hearsay and siege were already gone from the code. "Seats" are now only those of an election, and "lanes" only
those of a SIMD register. A search for repeated lines since version 1 gave 50 pairs, of which the first 40 were looked at. They are
derive lists, imports, fields of the same shape, the built pages, and one five-line conversion in each of the two SIMD fields. None
was worth merging.

## The aims of the rearrangement

| aim | found |
|---|---|
| one core with no I/O and no clock, for server and simulator | yes. It takes one `watch` channel from tokio |
| a scheduler with fewer types, its constants in one place, and a table of states | yes. `Task`, `Duty`, `Call`, `Job`, `Offer` and `Offered` remain. The constants have grown from 23 to 32 |
| host apart from round; no import circles | yes, after the one above. `server::Node` still has 13 fields, for the handlers |
| no test rig in `parmix` | `scripts/check-release.sh` checks it, in `make test` |
| one judge for simulation and rehearsal | yes |
| glossary, references, diagram, and the habits | all there. `make check` was not timed, since the host was busy |
| **a node no larger than before** | **no.** `server`, `core` and `api` have 10,800 lines, where the same parts had 6,900, and `board` has 6,200 against 4,800. The drain, extensions, forks, tracks and compact blocks came in the meantime, so this does not measure the rearrangement alone |

## Left

- The words in the glossary's last table. `phase`, the traffic kind `pulses` and `PARMIX_LANES` are in files and settings that people
  already use. `Follower`, `Timeouts::heartbeat` and `Held` only need renaming.
- `core/ledger/peers.rs` handles gossip, and has nothing to do with `core/peers`. `Mixer::ceremony` lists the jobs outside the mix.
  `tuning::link` calls its divisors shares. `http/intake.rs` calls its permit a turn.
- The simulator's own words (`Strike`, `Mishap`, `Leaves`, `Cue`) and its comments.
