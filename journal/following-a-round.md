# Verifying while the round runs

2027-01-05. In force. [verifying-in-a-gigabyte](verifying-in-a-gigabyte.md) adds to it.

## The problem

The number that matters ends when an outsider has verified the result. In version 1 a server had the result after 72 s, and an auditor had
verified it after 203 to 211: fetching began after the result, from one node, and verifying began after that.

## One verifier, three callers

`Verifier` takes final blocks and hands out a `Check` for each offer that enters the record. A check needs only blobs, so it can run on any
thread and in any order, and running it is the only way to make a `Checked`. `Verifier::conclude` goes through the record in the order of the
specification and demands a `Checked` for every offer. So the code that downloads and schedules is not trusted: if it skips a check, there is
no verdict. `parmix verify`, its `--follow` and a node's mirror differ only in where blocks and blobs come from.

| choice | why |
|---|---|
| Fetch a blob only once its offer is accepted | An offer may be a liar's, and the auditor's link and cores are the scarce things. It costs a few seconds at the start. |
| After a false proof, say so at once and go on | The record that is left must give the offline check the same verdict. |
| After a restart, check everything again | Only downloads are kept. A file that says "checked" is something the offline check would not believe. |
| Keep the finality of the last block beside the log | The two make a whole `board.log`, so resuming reads it with the offline reader. A second copy of the board would have been 800 MB. |
| Nodes take turns to give blocks | One that holds blocks back then costs one pause, and needs no detecting. |
| Give a slow download a rival, and never cancel it first | A timeout cannot tell a liar from a thin link. The rival starts when the rest would take three times what the whole should, at the best rate that the link has shown. |

A follower works the result out itself, so a false `result.json` cannot fool it, and it would never have noticed one either. It now refuses
when more than T nodes serve a false one. Five cases of the conformance corpus cannot be served at all, such as an added file. There the
follower writes the undamaged record, and its test says which they are.

## Measured

Seconds from the cutoff, for 2.4 million ballots on nine 8-core servers. [The benchmarks](../docs/benchmarks.md) have the conditions.

| | result served | verified by an 8-core auditor |
|---|---|---|
| `1c2db67`: fetch, then verify | 72.1, 72.8, 71.7 | 211, 203, 210 |
| `f425b65`: follow | 45.7, 44.0, 45.5 | 48.7, 50.8, 51.9 |

## Should nodes verify during the mix?

`56d7d2c` starts each node's mirror at the seal, and `6862f77` takes that back. Both sides were built on `f425b65`, and the first ran once on each kind of link.

| | after the result | during the mix |
|---|---|---|
| result served | 44.0 to 45.7 s | 100 s |
| verified by the auditor | 48.7 to 51.9 s | 103 s |
| MiB that a server receives by then | 1,648 | 3,801 |
| the largest server, MiB | 3,012 to 3,035 | 4,528 |
| result served on 100 Mbit/s links | 363 to 385 s | none in 520 s |

Verifying everything is more work than a server's whole share of the mix, and both are limited by the same cores. So nodes verify after the
result, and call it provisional until then. They then fetch only two blobs at a time, to leave the links to auditors.

## Wrong guesses, and what is left

- We expected the auditor's download to be the bottleneck, at the 90 MB/s seen before. Several connections carried 135 to 200, and the limit was
  the auditor's cores: the offline check of the same record takes 43 s, which is as long as the mix.
- Our first rule for rivals let one node stall a follower by starting fast and never finishing. [An independent review](review-of-intake-and-keys.md) found that.
- **On thin links a follower slows the mix.** It takes the whole record from the servers' links, a third as much again as they send each other. Nodes
  ask it to wait while their link is full, but it had still taken 3.7 of 5.1 GB within 260 s. An HTTP cache does not help the first auditor.
