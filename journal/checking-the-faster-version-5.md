# Checking version 5 again, after the new proof, the vote log and membership

2027-01-10. In force. It follows [checking-version-5](checking-version-5.md).

A model that wrote none of those changes played rounds of eleven nodes, and held what clients sent and got back against [the promises](../docs/promises.md) and the brief. It chose the faults from the documents.
It had itself mended [two small bugs of the host](ci-on-a-noisy-host.md) that day.

**No ballot with a receipt was lost, no result was wrong, and no honest server shuffled twice or was blamed. Two plays lost timely ballots that had no receipt.** One was bug 1013, which is mended. The other is a stated limit.

The plays shared five cores, on a host with a load of up to 230, so no time here is a measurement. The code changed meanwhile, so there are five builds. Only the last has the day's last fixes but for those that its CI run then asked for.

| build | adds |
|---|---|
| A | Groth's argument, scaled shares, and the wait for a part of the members |
| B | the vote log, blocks of 4 MiB, and membership |
| C | one connection a member, and the scheduler's window |
| D | gathering for 100 ms, hints and pairs of jobs, and the general meeting |
| E | the fix of bug 1013 |

## Browsers across the close

400 browsers cast steadily for 50 s, on a roll of 2,500 with an allowance of 90 minutes. Times are seconds from the close, and the scheduled cutoff is at 10.
The lab played and recorded these. `browsers.py`, in [the patch](../bench/results/outside-check-version-5.patch), judged the files again, and agreed with it each time.

| play | build | seed | lost | seal |
|---|---|---|---|---|
| 30% cut off from −30 to 40 | A | 610001 | 0 | 80 |
| 30% cut off from −3 to 60 | A | 610001 | **6** | 10 |
| 30% cut off from −20 to 45, and three who give false words, censor, admit late and hoard | C | 620003 | 0 | 85 |
| 30% cut off from −15 to 40, three servers dead from −6, 3% of pages abandoned, 2% of packets lost | C | 620003 | 0 | 80 |
| 30% cut off from −25 to 45, and every node killed from −4 to 2 | C | 620003 | **64** | 25 |
| the same | E | 620003, 650004 | 0, 0 | 85, 85 |
| 30% cut off from −25 to 45, and all from −10 to 2 | C, E | 620003 | 0, 0 | 85, 85 |
| all cut off from −20 to 25, and three disks take 300 ms a sync | E | 620003 | 0 | 65 |
| every disk takes 15 ms a sync, and three servers lose their data from −1 to 7 | E | 620003 | 0 | 10 |

**The 64** were [bug 1013](waiting-though-others-get-through.md). The servers had missed those members. The kill then silenced every open page for a moment, which counted as a high rate of abandonment, and that explained the earlier group away for good.
We guessed that a second cut would do the same with no restart. It did in a unit test, and did not in the play above.

**The 6** are about as many as had the ballot open when they were cut off. Three are excused, and one more for every 16 who finish beside them, so nobody was missing.
[The known issues](../docs/known-issues.md#when-a-ballot-can-be-lost) say so. The brief does not promise them, since they have no receipt. That play was not repeated on a later build.

With the library's clients, 2,500 ballots in four batches, and comments apart, all on C with the seed 620003:

| play | verdict | verified, from the close |
|---|---|---|
| every node killed in the window, at the cutoff, in the mix, in decryption and in the comments | exact | 42 s |
| three servers tag, replace, duplicate, drop and equivocate, and every node is killed in the mix | exact; just those three are blamed | 19 s |
| three give false shares and tallies, or withhold and forge, and every node is killed at the close | exact; just those three are blamed | 24 s |
| three disks take 50, 500 and 2,000 ms a sync | exact | 26 s |

## The outside check

Its formats and rules needed no change. Every play that ended passed, and receipts took 0.63 s at p99 at worst while at most three nodes were faulty.

| build | seed | passed |
|---|---|---|
| A | 600001 | `calm`, `at-the-close` |
| B | 610002 | `blackouts`, `restored-in-turn`, `liars-in-the-dark`, `four-restored` |
| C | 620003 | `at-the-close`, `stutter-liars`, `outage-extends`, `bare-quorum`, `rollback`, `late-return`, `many-tracks`, `flipped-bits` |
| D | 620003 | `liars`, `each-phase`, `chaos`, `blackouts`, `votes-liars`, `four-hold` |
| E | 650004 | `at-the-close`, `liars-in-the-dark`, `stutter-liars`, `feigned`, `outage-extends` |

These had true power cuts, which lose or tear what was not synced. No node lost its vote log or found it bad.

| build | seed | passed |
|---|---|---|
| B | 610002 | `flicker`, with 370 deaths of nodes, and `dark-phases`, with 187 |
| C | 620003 | `intake-blackouts`, `errors`, and the slow disks of `slow-3-600`, `slow-3-9000` and `slow-11-60` |

On C, `liars`, `each-phase` and `chaos` gave no verdict, since this host lacked `libfaketime`. They were played again on D with the same seed.
`rotten-folders` on C, and a first play each of `feigned` and of the cut with slow disks, were stopped unfinished to make room for CI.

With three nodes cut off, paused or slow at the close, a round of a few hundred ballots took from 1 to 16 s to its result. We did not trace the longer ones.

## Not tried

Most of `within`, `beyond` and `register`, and all of `remixes`, `use`, `long`, `load` and `limits`. A meeting's new rules, early batches, floods, real browsers, and a block of over 1 MiB. True power cuts were not played on D or E.
