# The outside check before 0.4.0

2027-01-09. In force.

A reader who wrote none of the system played 24 rounds on `4b475d06`, with 10,632 receipts and 212 power cuts that lose unsynced writes. Each round had eleven processes, and up to eight rounds shared eight cores of a busy host.
No receipt was lost, and no result was wrong. **The check is partial:** it began late, and was stopped after under five minutes. Later commits have had none.

| seed | scenarios that ended |
|---|---|
| 810826 | storm, races, liars, each-phase, checkpoints, three-in-the-period, closing-liars, corrected, held-again, year-liars, meeting-faults, meeting-liars |
| 503462, with power cuts | dark-phases, after-the-word |
| 25739, 22305 and 29735, with 10 to 60 ms of delay and some loss | three-in-the-period, awkward-liars, first-back |

- **P61 was broken in `corrected`:** three nodes still served the round that was replaced. We did not trace it.
- P8 was missed in two rounds of `meeting-liars`, with 1.3 and 2.25 s at p99.
- In the first round of `held-again`, which a majority aborts during intake, 132 ballots got no place. No other round missed a ballot that was cast by the close.
- In `held-again`, the correction inherited all three paper marks.

Not played, or cut short: remixes, overload, four restored nodes, full disks, wrong clocks as a scenario, an early seal, shortlists and successors.

## Extensions with at most three faults

[Three earlier rounds](review-of-checkpoints-and-laggards.md) moved their cutoff so. No log said why, so a server now logs why it was not well, and with its consent, whose words it has.

| earlier round | evidence |
|---|---|
| All nine servers said that they had kept callers waiting | That is a cause by the specification. At a load of over 1,000 we saw it again in two rounds: all six servers that were up logged a busy port in the first half, and members' own processes stood still for 2 to 5 s |
| Links of 4 Mbit/s, and full cores | Receipts took 11 s at p99, where half the period was 2.5 s. On the same seed and a more crowded host they took 29 s. Six servers logged a busy port, and three were well but gave no word, as undecided ballots require |
| Three servers came back at the close of a 4 s period | Receipts took up to 2.7 s, where half the period was 2 s. That would explain it, but the nodes' logs are gone. Four more rounds of that shape moved no cutoff, though the host delayed some of their restarts. **Not proved** |

We changed no rule. P22 now names the condition that the specification already had.

## The node that stayed down

It had been started while its disk refused to open files, and exited. The rig looked only once for an exit, and so could miss a slow one, where the service starts a node again every 2 s.
On the same seed, nodes exited with "cannot use …/rounds", and all came back. The judge also counted the consensus library's panics on a failed write of its journal. The node catches those, and starts the register again, as documented.

The rig now restarts only the process that met the errors, whenever it exits. The judge excuses only that panic, on a node whose disk was failing. Seed 567309 then passed, with 200 errors and three exits. Both changes are owed another reader.

## The checker's lost rule

With a register, `begin_by_ms` takes the place of `deal_by_ms`, since a later round repeats older changes before its own. The checker now refuses a change or a mark before that, and the specification says so.

## Three looser tests

| test | now |
|---|---|
| counts of connections | The opening's connections are counted exactly, and all others have 0.3.0's bounds again. `connections.test.ts` is exact and unchanged: its old subject, a page that asks one server, is gone |
| bug 48's case | One node has never begun the round when the board stops. That showed a likely cause of its old failure: if `give-up` runs before its own node has begun the round, only the other nodes keep the notice. The case gives up once each node reports the stall |
| `absence.test.ts` | **Still looser.** By reading, a page that comes back between two votes passes through the closed one, and drops its note on the member's earlier ballot |

## A second run

After the last fixes, a debug build of `3ea18d9c` played 39 scenarios on seed 318826: 46 rounds with 13,227 receipts, at a load of over 200. One round was aborted, as its scenario intends. The other 45 missed no timely ballot, and `corrected` held.
With three liars in a meeting, receipts took 1.58 s at p99 in one round, which misses P8. That build still had [the ration of second copies](second-copies-in-a-rush.md), and the release does not.

A second reader found the rig's change as strict as before. The judge's is slightly looser: it excuses one panic at any time on a node whose disk was once full.
