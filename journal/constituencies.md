# Constituencies

2027-01-05. In force, but the pool now takes [the largest others](bugs/bug-49-pool-reads-a-lone-voter.md). It widens [two-tracks](two-tracks.md): a track is now some columns of *some* inputs. [hundreds-of-tracks](hundreds-of-tracks.md) has the scheduling and the timings.

## The problem

A federation elects delegates in each region, and wants the common questions' results by region. With one form for everybody, thirteen regions took thirteen
rounds, 143 approvals and 143 paper keys, and a member with a common and a local question needed two letters.

## What we chose

The roll runs through the constituencies in order, and so do the late slots. A submission has columns for the common answers, the local ones and the comment. At the seal
one pure function, `protocol/partition.rs`, turns each constituency's turnout into a list of tracks. Everything after that treats a track as a round of its own.

| question | chosen | turned down, and why |
|---|---|---|
| where the late slots are | after the whole roll, again by constituency | One range for each constituency, with its spare slots inside. `roll.bin` would have holes, and "late" would no longer be one comparison. |
| where the manifest lists them | in `form` | Beside it. The width depends on the local questions, so `form.width()` would have stayed callable and been wrong. |
| a round with none | one constituency that holds everybody | A second path. The price is that every round's tag in the coin gained two bytes, and that late slots now count towards no `min_inputs` anywhere. |
| local questions of unequal width | every submission has the widest's columns, and a track takes only its own | Mixing the padding too. One region with a long ranked question would make every region's mix as wide, and the padding would be published, with room for a mark. |
| keys for local columns | one set for all constituencies | One for each. A deal grows with the width, so 200 constituencies would not fit. Sharing is safe for the reason that batches may share a key: only a released track's last shuffle is decrypted, and no input can be copied into another's track. |
| only local questions | an empty common track all the same | None. It would halve that round's work, but every reader of a result would need a case with no `tally`. |
| comments together | the comment goes with its common answers, by constituency if those do | Refusing the round. Existing workloads default to it, and must run. It shows a comment's region, so [the security notes](../docs/security.md#constituencies) say so. |

**Batches.** A track with a fifth of the inputs gets a fifth of the round's batches, rounded up. The rule for an undivided round, applied to each track, gives nearly every track all nine:
by the formula, 212 batches of questions for 200,000 ballots in 13 regions, where the shares give 32. Each batch costs 40 statements on the board. No batch is larger than
without constituencies, so memory stays bounded, and a track of one batch leaks nothing between its phases.

**A track's inputs** are found by reading its slots in the index of members, and sorting the numbers. We kept the files of rows in board order, one for each kind. So each batch's
first step reads pages from the whole file. That is about 2 GB of cached reads on a server for 200 regions at 200,000 ballots by estimate, and grows with both. A file for each constituency would mend it, at 2,000 open files.

## Pooling

The rule is in [the specification](../docs/spec.md#38-tracks-and-batches). Three readings were open.

- **"Smallest"** is by inputs from the roll, and then by number. Late slots would otherwise let an issuer choose which neighbour joins the pool.
- **The same rule decides the abort without results by constituency.** Each member was promised a crowd, however the common answers are counted.
- **A constituency that is pooled, but not short, keeps its local track.** Those are other columns, so no difference of tallies follows.

Adding a constituency that is not short never makes a sufficient pool insufficient: its own crowd covers its own need. So "no pool can" means just that all together are too few.
The lab's judge has its own version of the rule, as the shortest sufficient prefix of a ranking, and the simulation compares the two under random faults.

**What it does not do.** A `min_inputs` that exceeds the whole round's turnout aborts everybody's vote, and not only that region's. That follows from "common answers must still count", and
we left it. The anonymity report counts late slots' ballots as unknown, although `min_inputs` does not trust them.

## What went wrong

- The Rust encoder wrote a marker bit into the local columns of a constituency with no local questions, and the page's encoder did not. Those bytes are never decrypted, so no tally would have
  shown it, but a checker would have called such a ballot spoiled. The shared vectors caught it at once.
- A forged record of the corpus needed another round to have a tally no longer than its own. The new tag changed the assignment, and that luck ran out.
