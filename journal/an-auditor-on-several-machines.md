# An auditor on several machines

2027-01-08. In force.

An auditor who follows a round keeps pace with it. One who starts afterwards has all the work ahead: 730 s of CPU for 12 million ballots with IFMA, and the whole record to fetch.

## Options

| design | verdict |
|---|---|
| One lead reads every blob and ships it to helpers, as the audit page does with its workers | The lead's link carries the record twice, and `parmix verify` would need a port. Not built |
| Shares write a verdict for each offer, and the join replays the board to judge them | The join fetches and replays the board once more, after the slowest share. Not built |
| **Each share replays the board and judges its own part. The join only checks that all shares are there** | Built. The join reads a few files, and needs no network |

A share authenticates the entries whose height plus index is its number, modulo the count, and checks the batches whose number is. A batch's steps stay together, since each reads the blob and the square roots of the one before.
Every share works out the result from all tallies, and the owner of each batch checks that batch's tally.

## Figures

The demo's record of 400,000 ballots with comments apart, 18 batches and one blamed server, from nginx on loopback. Two cores with IFMA, one run each. The machine was busy, so we give CPU time and not the wait.

| | CPU, s | fetched, MB |
|---|---|---|
| all the work | 66.9 | 1,424 |
| share 1 of 4 | 15.6 | 504 |
| share 2 | 20.3 | 502 |
| share 3 | 21.8 | 551 |
| share 4 | 19.4 | 501 |

So four machines are 3.1 times as fast where the cores are the limit, and 2.6 times where the link is. Each fetches the board and the roll, 175 MB, which caps the gain in download at eight.
The distribution's parts are fetched twice, by the batch that makes them and by the one that takes them. We have not run shares on separate machines, or at 12 million.

## Never a pass by accident

- A share that finds nothing exits with 6, so a script that tests for 0 cannot take it for a verdict.
- `--join` needs each number, and the same round, last block, extent, version and options in all.
- The library gives a `VerifiedShare`, and `Verifier::conclude` fails for anything but the whole.
- While writing it we saw that a share which happened to own every batch of the answers would announce them as verified, with most signatures unchecked. A share now gives no early verdict.

The corpus test runs three shares of every record, and requires that all pass exactly when the whole does.
