# Checking version 5

2027-01-10. In force.

Someone who wrote none of the code brought the outside check up to version 5 from the documents, and tried [the close](../docs/spec-closing.md) on real processes.
**Two kinds of outage lost timely ballots.** Both were mended meanwhile, and the same workloads then lost none. No ballot with a receipt was lost, no result was wrong, and nothing sent after the cutoff was counted.

The host's 32 cores had a load of 55 to 720 throughout, and the runs shared 4 or 12 of them. So **no time here is a measurement.** The nodes' folders were in memory.
The *first* build is of before 926f485a, and the *second* has that and 858894f2. All is on the first unless it says otherwise.

## The close, with the lab's browsers

Ballots came steadily, on a roll of 2,500 with an allowance of 90 minutes. Times are seconds from the close, and the scheduled cutoff is at 10.

| case | ballots | lost | seal |
|---|---|---|---|
| 70% cut off from −30 to 40 | 400 | **157** | 10.1 |
| the same, second build | 400 | 0 | 80 |
| all cut off from −25, 30% back at 15 and the rest at 75 | 200 | **98** | 55 |
| the same, second build | 200 | 0 | 115 |
| all cut off from −25 to 25 | 200 | 0 | 65 |
| the same, with three servers dead | 200 | 0 | 65 |
| the same, with three that give false words, censor and admit late | 200 | 0 | 65 |
| all cut off from −25 to 45, and every node killed from −5 to 3 | 200 | 0 | 90 |
| all cut off from −25 to 91.5, but for 1.5 s at 20 | 300 | 0 | 155 |
| a hall of 200 behind one address, cut off from −10 to 30, with a period of 5 s and an allowance of 300 | 150 | 0 | 70 |
| five of eleven nodes dead from −10 to 30 | 200 | 0 | 70 |
| one page in fifty abandoned, on each build | 1,000 | 0 | 10.05, 10.13 |

Both losses had one cause. The silent members were those of one slice of 6 s, and were set against everyone who got through in 20 s, a backlog included.
The second build still misses no outage that leaves over half of the flow, which [the known issues](../docs/known-issues.md#when-a-ballot-can-be-lost) now say. That was not played.

Three earlier runs of 300 ballots were **void**, since the host starved their browsers. They were played again with 200, and two of them with a cut that was 10 or 15 s shorter, as above.
The outage in stages lost 125. The plain cut lost 224: its browsers stood still for 14 s before the cut, and no server missed anybody. The cut with restarts lost 111.
Its servers did miss the members, and waited until 120. Why that was too soon was not traced beyond the starving.

## The close, with presences signed by the check

| scenario | verdict |
|---|---|
| `feigned`: three true members fall silent, beside copies, forgeries, other rounds', stale, future and altered presences, and slots with no member | No extension, and the seal within 1 s, on both builds. A first play does not count, since the check could not read a 204 |
| `four-hold`: four fall silent, and buy 20 s | Sealed 50 s after the cutoff |
| `six-hold-again`: six buy 60 s, and keep coming back | Sealed 95.5 s after it. On the second build, 90 s |

The documents had left out the 35 s that follow what members buy. The specification and the known issues now have them.

**Open: a start earns a calm as if the server had been down since the close.** In `votes-dark`, more than three nodes were down for 1.3 to 3 s every 16 to 27 s, and the cutoff moved by 150 s.
Rule 4 of the word promises a calm only as long as the trouble. Nothing was lost.

## The outside check

The seed was 500002, but 500001 for `calm`, `at-the-close`, `votes` and the plays below the table.

| group | scenarios | played | passed |
|---|---|---|---|
| `within` | 28 | 28 | 28 |
| `register` | 10 | 10 | 6 |
| `beyond` | 20 | 12 | 12 |

Those of `beyond` were `blackouts`, `commands`, `extension`, `four-restored`, `never-opens`, `outage`, `outage-extends`, `storm`, `stutter` and `stutter-liars`, and on the second build `keygen` and `liars-in-the-dark`.

**Four of `register` failed P8,** and nothing else. The load is the likely cause, but none was played on idle cores, so **`register` has not been shown to pass.**

| scenario | receipts at p99, and the slowest, in the rounds that failed |
|---|---|
| `votes` | 0.78 and 2.2 s |
| `votes-dark` | 2.3 and 2.5 s; 2.0 and 2.3 s |
| `votes-liars` | 2.9 and 3.4 s; 1.8 and 7.6 s. On 12 cores in place of 4, one round: 1.2 and 1.7 s |
| `votes-removed-calm` | 1.1 and 1.5 s |

Five of the six that passed had failed before, with five runs on four cores at a load of 280 to 520:

| scenario | what failed |
|---|---|
| `meeting` | P82: setting up took so long that the chair called before the series' hours |
| `declined` | P8, P17 and P56 |
| `pending-removed` | The same, and P7 and P24: the desk's queue and the result ran past the check's deadline. P66 was the check's error, below |
| `pending-removed-extends` | P17: the seal was 31 s late |
| `pending-kept` | P17, P23 and P56: the key was 26 s late |

The check itself failed in four ways, each mended. It proposed too short a rerun in a first play of `votes`. It read the old letters after an `invite` that had rightly written none.
Its self-test crashed on `extensions` and `votes-dark`, and misdated a ballot in the two scenarios that hold the seal. Those four were judged again from their kept records.

## What changed in its rules

[The patch](../bench/results/outside-check-version-5.patch) has all of it.

| rule | now |
|---|---|
| P18 | An extension that no operator signed must be a step of waiting, or no later than a late opening explains |
| P6 | Ballots are owed up to the base's close, which waiting does not move, and up to a period before the final cutoff if that period was healthy |
| P22 | An earlier vote that kept the round shut is a cause, and so is an outage whose calm reaches the closing period. Faults count from the base's close. New: no waiting 30 s and two periods after the last fault |
| P59 | A retired key needs eight nodes' `Archived`, and secrets must go once eight honest nodes are up |
| P66 | A second `invite` may differ only for members whom the desk changed. New: each such code must be on the board, and no code that was voided before it may appear |
| P47 | New: half of the reissues have a name, and may land only once. An interrupted one without a name is resumed, and `resume` may add no change. An uncertain addition no longer excuses any key once its repeat was answered |
| P48 | New: an id of a strange shape must get no code without `--unusual-id` |
| P79 | An exit 4 of `fetch` is forgiven only within 5 s of a blackout |
| set-up | `member_count`, a default allowance of 90 minutes, reruns of 4 minutes, the lie `false-alarm`, and the group `presence` |

Of its three loose checks, the one on new ids is closed, and the other two are only narrower. Nobody else has read these changes.

## Not tried

A large vote cut off for 20 minutes, nginx, floods, real browsers, lost unsynced writes, and the groups `remixes`, `use`, `long`, `load` and `limits`. `within` and `register` were not played on the second build.

## After the last fixes

On a calm host, with the same seeds, `votes-dark`, `votes-liars` and `at-the-close` passed. Receipts took 0.26 to 0.36 s at p99, so their earlier misses of P8 were the load's.
`votes` and `votes-removed-calm` were first stopped unfinished after four and a half minutes. Both passed later.

**The main job.** `make demo N=200000` ran three times on each build in turn, on 32 cores of an AMD EPYC that ran nothing else. All six ended verified. The new build lacked only the last two small fixes, of `approve` and of the desk's import.

| | 0.5.0 | version 5 |
|---|---|---|
| from the cutoff to a verified result | 46.9, 48.4, 49.9 s | 47.2, 47.6, 50.2 s |
| receipts at p99 | 179, 182, 182 ms | 181, 182, 184 ms |
| the nodes' CPU in the window | 559, 581, 589 s | 576, 596, 614 s |
| the nodes' CPU from the cutoff | 1,096, 1,138, 1,162 s | 1,102, 1,113, 1,166 s |

The slowest run of each build lost 22 s of CPU to its host, and the others 2 to 6 s. The ranges overlap in every row. That job has no browsers, so it does not show what presence costs.

**Size.** The product's source gained about 14,800 lines and lost about 6,500, inner tests included. Each of the three redesigns is larger than what it replaced.
