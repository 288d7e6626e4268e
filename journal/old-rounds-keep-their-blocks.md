# Rounds of 0.3.0 keep their blocks, and are not migrated to plain records

2027-01-10. In force.

## The problem

A round of 0.3.0 had a board to itself, which no longer runs. Nine of 205 bugs lay in old releases and upgrades, and such rounds had a repair protocol of their own: a loop in the host, three routes, and a copy of the code that receives a roll. The plan was to migrate each round once into a plain record, and to delete all that.

## Why that plan was dropped

**A plain record holds one certificate,** for the last block of `board.log`. A node's store holds one for nearly every block. We had taken the two for the same facts in two forms, and they are not.

| what a node serves | what it needs |
|---|---|
| `/v1/result`, `/v1/roll`, `/v1/blobs`, `/v1/record.tar` | the plain record |
| a member's receipt, and so the checker page | the certificate of that ballot's block |
| `/v1/blocks`, and so `parmix fetch` from nodes, and the vote's own audit page | a certificate with each block |

A block can be proved by the headers that follow it, up to the last. That is a header for each later block in every receipt, and the square of that for a download. No node can sign again for a board that has stopped, so the certificates are irreplaceable.

| option | lines, estimated from reading | what users lose |
|---|---|---|
| Plain records, served as files. No repair | 400 fewer | receipts, the checker, `fetch` from nodes, any round that never ended, and the return of a round after a restore (bugs 667, 671, 726) |
| The same, with a rule that mirrors them | 200 fewer | all that but the return after a restore |
| Plain records, with the certificates in a file beside them | 160 fewer | nothing but the way back to 0.5.0. It is the node's store in another format, and a full disk serves nothing until there is room to migrate |
| Copy the store's file whole, from a peer | 300 fewer | safety: its checkpoints are believed, so the sender would be trusted |
| **Keep the store, and mend by the rule of earlier registers** | as many, as built: we had hoped for 40 fewer | nothing |

Only the last was built. Nothing on the disk changes, so there is no migration that a crash could interrupt. Anyone who wants the plain record has `parmix fetch`.

## The rule

After each news, a node asks that peer for whatever it lacks of earlier times (`exchange/earlier.rs`). One route sends a file and its roll, for a register and a round alike, and one function checks and stores them.
A register's board then runs, and fetches its own blocks. A round's does not, so `exchange/old_blocks.rs` remains for those.

It asks only peers whose news names the round, and for blocks only when a replay has found no end. Before, each node had every peer read each old board after an upgrade, and polled them all for any restored round whose manifest had yet to come.
The cost is that a repair waits for the next news, at most 10 s. The peers' routes have changed, which harms nobody, since all nodes are upgraded together.

## What else is kept for versions 3 and 4

We went through every mention of an earlier version. What remains reads what users stored, or replays it: handovers, the desks' old files, vote logs and notes. The news keeps its optional fields, so that a node can still hear that its peers are newer.
The agenda still refuses a status that does not say how its rounds are related. That was written for nodes of 0.4.0, but a liar can send one too.

## Tests

None changed. `guides/migration.rs` opens a federation that 0.3.0 wrote, and loses the data, the manifest and half the blocks in turn. The cases of bugs 668, 671, 672 and 726 begin on the real 0.3.0.
