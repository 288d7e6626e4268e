# Checking the promises of 0.5.0

2027-01-09. In force.

**No run lost a ballot that had a receipt, or gave a wrong result. But neither check passed outright,** and most runs shared one 32-core host with CI and the mutations, at a load of 180 to 495. Doing all three at once was our mistake.
It cost two incidents. For a minute the host had no process ids left, so no thread could start. Later three separate boards stood still in the same 12 s, we think for the disk.

The outside check and most of the checker's runs had the programs of `ed3565e9`. The release differs from those only in `parmix mail`. The checker's `deadlines` and the light timed cases had `54e2f522`, with the same node. The heavy timed cases had `f47a478c`, whose node differs only in when it is ready.

## The outside check

A checker who wrote none of the system played its groups `register`, `within`, `beyond` and `remixes`: 62 scenarios, 88 judged rounds, 46,150 receipts and 1,585 faults. Of 63 first plays, 50 passed, among them `pending-removed` on seed 876043.

| failed | why | with the same seed again |
|---|---|---|
| nine plays | No thread could start. Nodes ended, and `propose`, `issuer`, `fetch` and `verify` panicked | all passed |
| `extension`, `strict-waits` | P56 and P8, in the stall | passed |
| `rollback` | P22 and P8, in the stall. The cutoff moved by 20 s | **missed P8 again,** with 1.73 s at p99 |
| `never-opens` | The check drew a closing period longer than its window | the same, so no verdict |

A replay does not show the cause. Each promise's verdict follows. "Held" means that the judge found no fault, and it may test only a part of the promise.

| verdict | promises |
|---|---|
| **broken** in 1, in the stall; held in 87 rounds | P22 |
| **broken** in 2, while no thread could start; held in 88 rounds | P52 |
| **broken** in 21, while no thread could start; held in 37 rounds | P64 |
| **broken** in 1 play, before any round, while no thread could start; the check counts no rounds as held | P67 |
| **broken** in 2, while no thread could start; held in 86 rounds | P79 |
| **broken** in 1, while no thread could start; held in 55 rounds | P80 |
| **broken** in 1, while no thread could start; held in 87 rounds | P81 |
| **missed** in 5; held in 85 rounds | P8 |
| **missed** in 2; held in 86 rounds | P56 |
| held in 88 rounds | P1, P2, P3, P4, P5, P6, P7, P9, P12, P13, P15, P16, P17, P23, P24, P29, P35, P36, P55, P57, P59, P66, P68, P69 |
| held in 81 rounds | B9, B11, B12, B13, B14, P26, P30, P31, P32, P41, P42 |
| held in 47 rounds | P28 |
| held in 44 rounds | P47, P48, P49, P50 |
| held in 41 rounds | P86 |
| held in 40 rounds | P38 |
| held in 39 rounds | P45 |
| held in 32 rounds | P39, P40 |
| held in 28 rounds | P25, P51 |
| held in 25 rounds | P54, P60, P83 |
| held in 21 rounds | P43, P44 |
| held in 19 rounds | P93 |
| held in 18 rounds | P21 |
| held in 12 rounds | P61 |
| held in 9 rounds | P18 |
| held in 8 rounds | P34, P58 |
| held in 4 rounds | P20, P27 |
| held in 3 rounds | P53 |
| held in 2 rounds | P14, P19 |
| held in 1 round | P46, P62, P70, P76 |
| not judged by this check (381) | B1 to B8, B10, B15, P10 to P11, P33, P37, P63, P65, P71 to P75, P77 to P78, P82, P84 to P85, P87 to P92, P101 to P449 |

B10, P77 and P82 are checked only for failure, and none failed. [Open bugs](../docs/known-issues.md) break promises that this check does not reach or did not meet: B1, B10, P6, P7, P8 and P22 among them.

**The check was adapted, and its judge was not.** It gives `--unusual-id` and `--manifest`, reads the change with action 6, and waits while all servers are down.
It also records bug 768's addition as a move. **A reader showed that this is looser:** with two issuers, a refused revocation that lands all the same could then pass P47.

## `make check-promises`

We ran every part of it once, side by side and not in one go, with seed 1. **As a whole it fails.**

| part | at once | the rest |
|---|---|---|
| `deadlines` | 32 of 36 | Three had slow receipts, and in one a node could start no thread. All four passed on a calmer host |
| `meetings` | 9 of 11 | Two could not start their nodes, and passed later |
| `mixtures` | 6 of 8 | `flooded-at-cutoff` and `browsers-in-a-blackout` had slow receipts. Both passed on a calmer host |
| `federation` | no | The checker's fault: see below |
| 200,000 with `liars`, and with `crashes-and-liars` | both | |
| 200,000 with `crashes` | no | **41,194 timely ballots were refused,** at a load of 239 to 462. At 26 to 93 the same seed lost none, with receipts in 458 ms at p99 |
| `two-rounds` | no | Receipts took 1.77 s at p99 in the second round. On a calmer host it passed, with 0.50 s |
| timed cases | 25 of 30, four of them as expected failures | Two of bug 45 met the lack of threads, and passed later. **Three of bug 27 have no verdict,** since the lab's browsers ran out of files at 20,000 a process |

`crashes` has no `auto_extend`, so an overload at its close loses ballots, which is bug 27. In the mended case of 27, all 22,000 ballots were counted though the run was void, with 127 s at p99.
On the code before the last fixes, `browsers-in-a-blackout-at-cutoff` once lost 56 timely ballots in a void run, with the browsers' process starved for over a minute. It lost none in two later runs.

**The checker's fault.** Two reissues for one member came just after the cutoff, and the first was rightly called superseded. The rule looked for the second in the round's record, which ends at the seal. It now takes the version of a late change from the code that it gave. A reader found our first form of that looser, since it also excused an answer from before the cutoff. The rule now has their condition, and the kept run passes it.

## Mutations

**`make mutations` did not run whole.** Eight copies at a low priority got through 220 of 353 on `eb006f7a` in 90 minutes. Tests caught 212. Four more met the lack of threads, and have no verdict. Four were not caught:

| mutation | why | now |
|---|---|---|
| `two-desks-give-one-code` | The fix of 757 guards the same rule, but not for a note of 0.4.0 | A test with such a note catches it |
| `id-with-a-zero-fraction` | Its test reads a list, and lists no longer use that code | It names a unit test that catches it |
| `one-time-key-kept-after-the-round` | Its test passes with the rule broken | A direct test catches it |
| `finished-round-trusts-a-lost-copy` | Not known. Two new tests, in which nobody reads the round, also passed with it, so we dropped them | **Still not caught** |

## Seeds of the outside check

- `register`: votes 37278, meeting 985291, declined 214444, pending-removed 876043, pending-removed 99165, pending-removed-extends 199413, pending-kept 549213, votes-removed 5381, votes-removed-calm 722284, votes-dark 33130, votes-liars 382301.
- `within`: calm 148228, chaos 393178, at-the-close 135216, limping 928462, drain-restart 792825, held-seal 811020, each-phase 779630, absent 105958, corrected 950192, restored-in-turn 705444, clocks 314207, clocks-mended 986513, aborts 633544, too-few 88770, flipped-bits 152953, rotten-folders 231197, full-disks 755487, quiet 196107, long-cuts 326744, many-tracks 999341, late-return 537858, secret-later 879198, twins 819836, liars 924996, two-rounds 233664, extension-race 776980, extensions 788645, races 780234.
- `beyond`: keygen 248850, storm 815707, blackouts 762753, intake-blackouts 395606, extension 443372, four-restored 803689, restored-before-start 679028, bare-quorum 782675, rollback 487620, strict-waits 428576, clocks-in-embargo 195138, restored-and-silent 211354, never-opens 68413, commands 320721, chaos-fast 473142, liars-in-the-dark 653914, stutter 350736, stutter-liars 153727, outage 470382, outage-extends 572757.
- `remixes`: rejoin-after-seal 835601, remix 223129, remix-beside 835880, remix-unrest 211429.
