# Checking the promises of 0.6.0

2027-01-10. In force. It follows [checking-the-last-speed-work](checking-the-last-speed-work.md).

A model that wrote none of the product recorded what clients sent and got back while nodes failed, and held that against [the promises](../docs/promises.md) and the brief.
[Every play](../bench/results/outside-check-0-6-0.csv) is listed with its seed, cores and verdict, and [the patch](../bench/results/outside-check-version-5.patch) has the tool.

**On the release, no ballot with a receipt was lost, no result was wrong, and no honest server shuffled twice.** Timely ballots without a receipt were lost only in the expected failure of bug 27, and in votes that were aborted.
**Neither check passed outright.** The outside check passed 64 of its 65 plays. `make check-promises` fails on bug 1252, and on two expected failures that did not fail.

| build | what it is |
|---|---|
| A | the last check's build F |
| B | the first candidate of 0.6.0 |
| C | the frozen source: B with the mends of bugs 1120 and 1250, among others |
| D | **the release:** C with the mend of bug 1251 |

## The final check, on D

The plays ran side by side on one host of 32 cores, each on 2 to 12 cores of its own, with the nodes' folders in memory and a fresh seed. So the parts of `make check-promises` ran with its flags, but not in turn or on all cores. No failure was played again.
The host's cores were 34% busy at the median of readings 10 s apart, and 71% at most. Its load average was 28 to 185, since each play has hundreds of threads on a few cores.
For the first five minutes another suite still ran. That touched `two-rounds`, `crashes-and-liars`, most of `crashes`, half of `liars`, and most of bug 46's case. A browser test on three cores went on for three minutes more. All five passed, `two-rounds` though it reported 1,002 ms at p99.

| part | plays | passed | receipts | the worst p99 |
|---|---|---|---|---|
| `within` | 28 | 28 | 19,041 | 483 ms |
| `beyond` | 20 | 20 | 11,158 | 468 ms |
| `register` | 10 | 10 | 8,600 | 970 ms |
| `remixes` | 3 | **2** | 2,241 | 276 ms |
| `load` | 4 | 4 | 15,402 | 4.6 s, in an overload, where no bound is asked |
| `senders`, in part; true power cuts | 10; 4 | all | | |
| the checker's `deadlines` | 37 | **35,** and two once the checker was mended | | |
| `mixtures`; `meetings` | 8; 15 | all | | |
| `federation` | 1 | **0** | | |
| 200,000 with `crashes`, `liars`, `two-rounds` and `crashes-and-liars` | 4 | 4 | | |
| timed cases | 31 | 25, and four failed as expected. **Two did not** | | |

The long timed cases of bugs 40 and 875 ran on D just before, on the shared host.

| failed | cause |
|---|---|
| `federation`: P61 | Bug 1252, below. Just the four restored nodes served the replaced round |
| `remix-unrest`: P57, P79 | Its seed wiped the blobs of every running node 55 s after the key was retired, with the other two gone. P27 allows no remix then, so the nodes served neither record nor result again. The organiser and the auditor had their verified copies. The scenario asks more than is promised, and we left it so. **But `fetch` then says that the servers will mix again, which is untrue,** and no status says that the loss is for good. That has no test |
| `strict-waits`, `strict-waits-at-cutoff` | The checker crashed, since it read the opening from a record that a waiting round lacks. It now reads the rehearsal's manifest there. Both kept runs were judged again, and passed. Nobody else has read that change |
| `bug_27_past_capacity…`, `bug_55_…_no_allowance_costs_no_ballot` | Expected failures whose promise held, which fails the run. On this host all 33,000 had an answer in 19 s, and all 4,500 a receipt. Neither bug is gone: their other cases lost 1,746 ballots, and took 36 s at p99. The workloads are too light for these cores, and we left them |

The five groups had 80 rounds and 1,720 faults. Each promise held in so many of them, and the judge may test only a part of one:

| rounds | promises |
|---|---|
| 80 | P1, P3, P4, P5, P6, P7, P8, P9, P12, P13, P15, P16, P17, P22, P23, P35, P36, P52, P55, P56, P66, P68 |
| 79 | P2, P24, P29, P57, P59, P69, P79, P81 |
| 73 | B9, B11, B12, B13, B14, P26, P30, P31, P32, P41, P42 |
| 44 | P80 |
| 43 | P38 |
| 38 | P28 |
| 35 | P47, P48, P49, P50, P64 |
| 33 | P86 |
| 32 | P39, P40 |
| 30 | P45 |
| 28 | P25 |
| 27 | P51 |
| 22 | P43, P44, P83 |
| 21 | P54 |
| 20 | P21 |
| 19 | P60 |
| 14 | P93 |
| 10 | P18 |
| 8 | P61 |
| 6 | P34, P58 |
| 3 | P14, P20, P27, P53 |
| 1 | P19, P33, P46, P62, P70, P76 |

P57 and P79 broke in one, as above. P77 and P82 are checked only for failure, and none failed. B2 to B8 are judged only through those rows, and the rest not by this tool.

## What the check found

**Bug 1252, open: a restored node serves a replaced round again.** A correction founds a new register, and each yes removes the old round. A node that is then restored follows the old register, and takes the round back.
It calls the round withdrawn, holds no secret for it, and stays ready, so no vote is harmed. But P61 says that a replaced round is gone, and `federation` fails on it. We left that rule as it is.
The case fails in 7 s, and its control passes. CI's `small-federation` is too short to restore a node, which is how this went unseen. The source was frozen, so it is not mended.

**[Bug 1250](bugs/bug-1220-small-mends-before-0-6-0.md), mended: a race in `approve`** left the replaced round on one node that was never restored. We first took that node for the source of the restored nodes' copies. That was wrong: on C no such node was left, and they had them still.

**[Bug 1251](bugs/bug-1251-a-restart-forgets-a-backlog.md), mended: a restart forgot a sender's backlog.** The real library was handed 120 ballots 3 s before the close, with a window of three.

| the sender | B | C | D |
|---|---|---|---|
| runs 3% of the time, beside three liars | **97 lost** | none lost, in 70 s of draining | none |
| stands still for 35 s | **114 lost** | none, also beside three liars | none, beside three liars |
| stands still for 4 s in every 4.5, beside three liars | | none, also if all nodes restart | none, with the restart |
| stands still for 35 s, while all nodes restart | | **112 lost** | none |
| the same with the check's own client | | **9 lost** | none |

On C the check's own sender also paused for 4 s (`backlog-with-pauses`, which lost 27 in the last check) and for 40 s, and lost nothing. Nobody else could end its backlog. A dead sender and an idle one held the seal no longer than specified, and an unlisted one not at all.
**The mend of bug 1120 has a price:** a listed sender with no new ballot now holds the seal, for a twentieth of the allowance. `feigned-backlog` used to forbid that. It now plays only the unlisted sender, and `backlog-idle-sender` holds the listed one to that bound.

## Mends that had no independent test

| what | build | verdict |
|---|---|---|
| Bug 1066. Another program takes all of a node's threads, or all but a few, under a real `ulimit -u`: at the approval, in intake, over the cutoff and in the mix; on three servers, and on all nine | A, C | Held. No running node ended or panicked, and each rejoined. Six starts ended with exit code 1 and the plain words |
| Bug 1151. A merge puts three members in doubt, in two folders from `--out`, one of them of late members | A | Held. Each is named once, no doubtful address stays in either folder, and the kept letters and the later reissues vote |
| Bug 1152. Three corrections on a roll of 2,001, with `invite` run at once, after one approval, and before the key | A | Held. It writes the correction's pages, or nothing and exits with 4. Chromium showed the last wording, and cast |
| The allocator, with one server lost, one wiped and one restored in the mix | B, C | The largest server held 324 MiB for 200,000 ballots with `memory_mib = 512`, and 567 MiB for 600,000 with 1024. **That is a budget and a reading, and no limit of the kernel's:** we made no control group on this host |

## Earlier plays, on a shared host

The load was 40 to 860, so these prove nothing about time. All that is not in this table or above passed: among it true power cuts (`flicker`, `dark-phases`, `mix-flicker`, `errors`), `pledges`, `presence` and three plays of `use`, on C.

| play | build | verdict | cause |
|---|---|---|---|
| `federation`, twice | A, C | P61 | Bugs 1250 and 1252 |
| `liars-in-the-dark` | A | P64 | The host had no process ids left, and two commands said so and exited with 1 |
| `backlog-liars` | C | P6, P22: 18 had no receipt | The check's fault. It waited 15 s for a censor before it told anybody of its backlog. It now sends to honest servers, and passed |
| `five-journals`, `lone-voter` | C | B10 and P8; B1 | The known gaps W5 and W1, as expected |
| `votes`, `meeting`, `clocks`, `pending-removed-extends` | C | P8: 1.2 to 11 s at p99 | Eleven nodes and the check had one core, beside CI |
| `votes-liars` | C | P8, P52, P61 | On that one core, **a node had not ended 20 s after SIGTERM.** It logged nothing more, a stop waits for no task, and a SIGKILL there took 2 s. So we think that its threads of lowest priority got no turn to die. That is not proved. The check then started it again too soon |

## A second reading of the judge's rules

| rule | verdict | now |
|---|---|---|
| P21 | **Looser than the promise.** It saw only deaths: no pause, no lost quorum and no calm | It works out the earliest word of each server from all of those |
| P47 | The addition is closed. But **a repeated addition, move or revocation could land twice,** and a change to a slot that no command had named went unseen | Each request may land once, and each slot needs a command |
| P14 | Only added to the old rule. But a lost disk excused a server's earlier power cuts too | Only the later ones |
| B11 | Only added to the old rule. Its reading of the nodes' events would have passed if it found none | It must find some |
| P79 | Closed, and stricter than the promise, which is owed only with three faults at most | |
| a new id without `--unusual-id` | Closed, but it looked only for a printed code | It wants an error too, and P47 would see the change |

P14 and the pledges had no doctored history in the judge's self-test. They have one now, as have the other changes but that to `--unusual-id`. All these rules only became stricter, and nobody else has read them, or the new scenarios.

## The list of promises

We compared the short [list](../docs/promises.md) with the old one, row by row, and read the README and the page on security. No id was lost, and no promise weakened.
But the marks for missed promises had gone, and three sentences claimed too much (P32, P64, P88). W2, W5, W6, W11 and W13 to W15 now say where P7, P8, P10, P29, P35, P63, P72 and B10 fall short.

## Not tried

The group `long`, `many-rounds`, and the rest of `limits` and `life`; delay between nodes; a real disk; a hard limit on memory; more than 600,000 ballots; the pages, the console, mail and the package, beyond the cases above.
