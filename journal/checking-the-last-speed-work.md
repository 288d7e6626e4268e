# Checking the chain, the handovers, the board's syncs and a node's life

2027-01-10. In force. It follows [checking-the-faster-version-5](checking-the-faster-version-5.md).

A model that wrote none of the product recorded what clients sent and got back while nodes failed, and held that against [the promises](../docs/promises.md) and the brief.
The outside check judged 213 rounds of eleven nodes, with 136,242 receipts and 6,954 faults, of which 2,401 were true power cuts. The lab played 30 more, which `browsers.py` judged again.
[The patch](../bench/results/outside-check-version-5.patch) has both, and the rig for power cuts.

**No ballot with a receipt was lost, no result was wrong, and no honest server shuffled twice or was blamed.** Ballots with no receipt were lost in three plays, each at a limit that [the known issues](../docs/known-issues.md#when-a-ballot-can-be-lost) now state.

The plays shared six cores, on a host with a load of 40 to 700, so no time here is a measurement.

| build | adds | seed |
|---|---|---|
| A | nothing: the tree of the last landing | 700001 |
| B | the allocator, jobs that begin while their blob is written, and a first step of the board | 710001 |
| C | pledges, two syncs a view, ballots named in nine bytes, and assurances with a nonce | 720001, 720002 |
| D | handovers, shares made ahead, bugs 922 and 1092 to 1094, and the repair of rounds of 0.3.0 | 730001 |
| E | the mends of a general meeting | 740001, 740002 |
| F | building ahead, the auditor's changes, and bugs 1120, 1130, 1131, 1151 and 1152. It is a release build, and the nodes did not change after it | 750001, 760001 |

## What failed

| play | build | verdict | cause |
|---|---|---|---|
| `true-backlog` | F | **18 ballots had no receipt** | A listed sender said every 2 s that it had a backlog, with a closing period of 5 s. A server is busy only for the first half of its span, and its word then stands. So one gap of 2.5 s ends the wait, and the load probably made one. It passed when played again, and with a period of 10 s |
| `backlog-with-pauses` | F | **27 had no receipt** | The same with gaps of 4 s, to show that cause. The fix of bug 1120 does not cover a sender that pauses for half a period |
| `backlog-no-allowance` | F | **18,972 of 24,000 had no receipt** | Four nodes paused until just before the cutoff, beside a liar, with `auto_extend` off. That is a stated limit. With an allowance, a like play lost none |
| `meeting`, `votes-removed`, `votes-dark`, `votes-liars` | A | P8: 1.1 to 4.6 s at p99 | We had put four plays, Chromium and eleven more nodes on the six cores. Two at a time, with the same seed, they had 0.46 s at worst |
| `declined` | E | P8: 3.1 s at p99 | A compiler shared the cores, at a load of 500. It passed on F with the same seed |
| `litter` | A | P28, P52 | **Bug 1094,** a stray file with an id's name. It passes on D |
| `liars-in-the-dark` | A | P21 | The judge's error, below. The seal came 11 s after the servers were back |
| `stutter`, `outage-extends` | D | the judge's self-test | Its doctored outage broke only the old rule for P21. Their kept records pass |
| `mix-flicker` | B | P14 | A first form of a new rule, below, asked for unused blobs after the result. Its kept record passes |

Four plays never began, since the check wrote too long a comment or an address with no prefix length. The node's message for the latter is "invalid IP address syntax".

## What passed

| build | plays |
|---|---|
| A | `within`, `register`, `beyond` and `remixes`, **whole** but for the failures above. `all-replaced`, `meeting-restores`, and `preflights`, in which 147 runs of `preflight` agreed with `/readyz` |
| A, with power cuts | `flicker`, `dark-phases`, `errors`, `intake-blackouts`, `bare-quorum`, `liars-in-the-dark` |
| B | `load` whole, `litter-no-ids`, and `each-phase` in nine batches |
| C | `baited`, `baited-in-the-dark` and `liars`, twice each. With power cuts: `mix-flicker`, `flicker`, `dark-phases`, `slow-11-60` |
| D | `stutter-liars`, `liars-in-the-dark`, `at-the-close`, `each-phase`, `blackouts`, `rollback`, `remix`, `rejoin-after-seal`, `four-restored`, `litter`, `full-disks`, `chaos` |
| E | 19 plays of `within`, `beyond`, `register`, `remixes`, `life` and `presence`, and `baited` and `full-disks` with blobs of over 1 MiB. With power cuts: `mix-flicker` twice with such blobs, `flicker`, `errors`, `intake-blackouts` |
| F | `at-the-close`, `each-phase`, `liars`, `baited-in-the-dark`, `feigned-backlog`. With power cuts: `flicker`, `dark-phases`, `liars-in-the-dark` |
| F, with 760001 | 21 plays of `within`, eight of `beyond` and two of `remixes`, which were all that ended. `keygen`, `strict-waits` and `clocks-in-embargo` were stopped unfinished, to make room for CI |

No node lost its vote log or found it bad. After the power cuts, servers had the blob in each of 5,426 cases in which they had signed for one.

The lab's plays were all exact, and lost no timely ballot but as above:

| build | ballots | faults |
|---|---|---|
| A | 1,500; 3,000 in 40 constituencies | three liars; three lost |
| C | 2,600, chained | seven plays with baits, false pledges, other lies, or lost, slow and restored servers, and one with blackouts |
| D | 360,000 in 36 batches | Two slow servers, a kill and a restore: 219 handovers. Three who shirk and lie, and a blackout: 599 |
| D | 110,000, with an early seal and an embargo | restores, a blackout and a liar while shares were held |
| D | 40,000 in 12 s; 24,000 | three liars with four paused; slow disks; liars, losses and blackouts in the mix |
| E | 400 browsers | an outage of 27 s and then a restart of a moment (bug 922), also with liars; a third of the members cut off, with a blackout or liars |
| F | 2,600 to 70,000 | a backlog that drains across the cutoff, with equivocating leaders; liars in intake, in a chain, in 40 constituencies and in the mix; restores in the mix; three lost after an early seal |

**Not explained:** with the three who shirk, receipts took 3.2 s at the median, where the other play of that size had 0.28 s at p99. Five other tests shared its cores then. The lab's plays are not judged on P8, and some with three faults had 1.2 to 1.7 s.

## Tried by hand, from the guides

| what | build | verdict |
|---|---|---|
| Each of 89 kinds of a node's files and folders is unreadable in turn | A | Nothing is deleted, and the vote ends. **Bug 1092:** two left the node ready. An unreadable `.hold` panics in the library, and the register restarts. A finished round's unreadable `data` keeps the node unready for up to 85 s after it is mended. Two others missed our 15 s once, and not again |
| Commands to a node that is starting | A | Now case 1090. **Bug 1093:** `status` said that a finished vote waits for approvals. `give-up` of a finished vote exits with 0 there |
| The page in Chromium, on a roll of 2,500, whose first one or three servers fail or lie in 12 ways | A | Now case 1091. Each ballot was confirmed within 0.9 s |
| Liars replay or strip assurances after a withdrawal or an abort; the old page after a correction; six servers paused; Cast 0.4 s before the close with three silent or lying | C | All as the guides say |
| A torn, false or future note of when a server was last well | D | The seal waits 45 s, and 22 s with a sound one |
| A round of 0.3.0: a lost roll, 25 kills in its fetching, whole blocks on one node alone, restores | D | Each node serves the same record again |
| A chair's close: three nodes lag, three are dead, or all are down across the opening or the close | E | Every ballot is counted, and no node says that it opens late |
| 39 or 4 of 40 delegates get new codes; a college is left out; `--out` and later changes | E | The first aborts and the second counts; refused; void letters leave |

**Not tried:** the groups `use`, `long` and most of `limits`; on F, four plays of `within`, half of `beyond`, `load`, `life`, and `register` but for `declined`; handovers on F, in a remix, or before the second verifier; floods; delay between nodes; Firefox; the memory limits with the new allocator, which we only read;
the metrics' names; bugs 1065 to 1067, 1151 and 1152; bug 1120 with the real library; a server that falls silent after the review; proxies, weights in the report, and two issuers with `--out`.

## What changed in the check's rules

Nobody else has read these.

| rule | now |
|---|---|
| P47 | Closed: an addition with no certain answer is resumed, and excuses only the key that this gives |
| P79 | Closed: an exit 4 of `fetch` is forgiven only if every node was down, or in its first second, at that moment |
| P21 | It was version 4's, which forbade a seal after any outage in the last period. Now T + 1 servers, liars included, must each have run for a whole period between the close and the seal. That allows a span before an extension's last period, as the specification does |
| P14 | New: after a power cut, a server has each blob that it had signed for. Unused ones may go after the result |
| B11 | New: a step has one pledge, made before its input was accepted, and its server offers no shuffle of another input |

The third loose check, and a late opening as a cause of an extension, had been dealt with in [the first check](checking-version-5.md).

## A second reading of changed tests

| test | verdict |
|---|---|
| `lab/src/judge/tracks.rs` | The same without blocs, and as the specification with them |
| `folder/tests/life.rs` | As strict. One test follows the new rule for a register that has a block |
| the limit in `download::sources`, the padding in `audit::served`, `test_edges` | Each follows a block's growth to 4 MiB. A node may now pad twice as much unnoticed |
| `--patience 5`, `INVALID_ON_A_REGISTER`, `fill()`, cases 639 and 806 | No assertion changed, and every record of the corpus is still judged |
| the rewritten mutations of `core` and `board` | Each breaks the rule that it names. Nine were run, and **`extends-without-cause` was missed.** `servers_that_have_enough_words_consent_to_nothing_however_late_the_seal_is` now catches it |
| `assurances.rs`, `presuming.test.ts`, `slow_disks.rs`, the hints' limits, cases 685, 757 and 922, the guides' `interruptions.rs`, `order_of_work.rs`, `speeds.rs` | As strict, or stricter |
| the simulation's `lies.rs` and `remix.rs` | Their assertions stand, but they play less: a liar who is 2 s late now misses the whole mix, and a lone batch loses a blob only at its first step |

Case 683 failed in CI, and in its control too: the first stand-ins now check a lone batch, so its server had work. We gave the small disk to the last stand-in. That change has had no second reader.
We did not read the changes to `simd/digits.rs`, the mutation `vouches-unheld`, `unwritten_blobs.rs`, or the stored corpus of old versions.
