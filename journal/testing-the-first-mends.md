# Testing 0.6.0 again, and the first mends

2027-01-10. In force.

Ten testers who had written none of the code worked on real processes, each for 10 to 50 minutes. Each find repeated, and held with its trigger left out. **None lost a ballot that had a receipt, or changed the count.**

## New bugs, by part

| part | what was tested | finds | caused by a mend | still open, also in part |
|---|---|---|---|---|
| The core | 0.6.0 | 9 | | 1459 |
| Clients and connectors | 0.6.0 | 7 | | 1465 |
| The operator's tools | 0.6.0 | 8 | | 1481, 1483, 1486 |
| The desk | its mends | 15 | 5 | |
| The close and the page | their mends | 9 | 5 | 1500, 1503, 1506, 1507, 1508 |
| Nodes | their mends | 5 | 2 | 1560 |
| Outcomes | their mends | 5 | 2 | 1541, 1544 |
| The desk, and weights on the pages | their repairs | 13 | 9 | |
| Limits, upgrades and changes of bodies | their mends and repairs | 5 | 3 | 1565 |
| The page after the close, and the console's roles | their repairs | 1 | 0 | 1509 |

Of the 26 that a mend had caused, 25 are repaired. Bug 1500 stays, since the longer closing period that causes it saves ballots.

**The desk has not settled.** Its second tester found nearly as many bugs as its first, and eight of them were new. We had expected one plain rule for rows to end such bugs. It did end the guesses about a row's values. The new ones are nearly all about who a row is: an id that passes to another person, and a late list that is run again. The repairs of those twelve have had no tester, and neither have those of bugs 1545 and 1564, of `preflight`'s certificate, or of the limits at `invite`. Begin there.

## What held

- 21 recorded rounds with 13,922 receipts on 0.6.0 broke no promise of safety, under kills, pauses, wrong clocks, liars and lost disks. Three more with proxies and a racing desk were judged by the tester's own checker.
- Eleven nodes of 0.6.0 with TLS and authenticated time counted 2,034 ballots through 111 faults. All four pages and the console worked in Firefox behind nginx.
- After the mends, 939 power cuts of nodes, 75 of them of all eleven, had no journal called lost.
- A register of 0.6.0 was upgraded in mid-term, and held its next vote. All 181 plans that 0.6.0 accepted were still accepted, before the new limits came, with their closes unmoved.
- Two meetings through the console, with weights, colleges, an electorate and proxies, agreed with the tester's count.

**The outside check did not run whole on the mended code.** Its motions give `roles` as a list, which `propose` now refuses, so five scenarios never began. Six passed. Two broke P22 while the host stood still. One of those passed when played again, and the other was stopped before its verdict.

## Not tried

The built package under systemd; liars against pages and in a change of bodies; faults inside a prover; files that a real spreadsheet saved; the mended desk under kills and full disks at size; senders of bundles behind nginx.

## Leads

- A repeated `add` or `move` may drop an unsigned reissue, and an id that passes by `import` or `amend` may carry its mark for paper. Both are by reading, and from before the last repairs.
- With its box ticked, the console takes "Against the motion" as the option for. So does 0.6.0.
- An officer's open result stays stale after `totals.toml` is edited by hand.
- Calling a change of bodies off after its successor has started needs an abort, which the guide does not say.
- Jobs of low priority wait in one line with a sealed round's for the node's memory.
- Four stale servers could hide a chair's close from `parmix status`. One failed `stat` could let a secret go despite a known fork. Both are by reading.

## The changed tests

A reader who had written none of them compared every changed or deleted test with its original. Ten were weaker, and several of those changes had not been declared. For instance, the case of bug 1305 could no longer fail, since the longer closing period hid its bug. All ten are restored. The restored case of bug 813 then failed, so that bug is open.

One new test is weak: the sender on a thin link still passes with the hold on repeats taken out. Only the timed cases of bug 1300 show that part.

## What CI showed

We first ran it beside five developers and three testers, at a load of up to 600. That taught us more about the host than about the code.

- Its builds run at idle priority, and the timed jobs wait for them. So nothing ran for six minutes, until we ended those builds.
- It starts no job while 60% of the process ids are in use, and one rehearsal of ours held 5,400 threads.
- The disk stood still for minutes, and two tests with lost disks failed. One lost 156 timely ballots. It sets no allowance, so that is bug 27. Both passed in the next run.

It also found five real faults. The cases that run the second verifier could not install it, having no network. Three tests broke on a mend, one of them because the word came too late after a backlog. A fixture lacked a new field.

The second run had the host nearly to itself, and took 33 minutes. All 651 cases and 343 clusters passed. Two files of browser tests, which the first run had not reached, still asked for what we had changed on purpose:

- `correction.test.ts` waited for the page to say that an aborted vote "is over". It now waits for "called off".
- `generator.test.ts` held a page on a large roll to one connection. That target is withdrawn, so it has the small roll's numbers. Its two tests that a single handshake brings a receipt are now the expected failure of bug 1436.

A further reader agreed with the first two changes. The tests of a single handshake were not wrong, though: they ask for what we have lost, and have yet to win back. No passing test says how few handshakes now suffice.
