# What testers found in the first fixes' code, and in the second fixes

2027-01-09. In force.

**On 9d212e49,** three testers reported 33 finds, which are bugs 758 to 778 and 780 to 787. Two of them found four alike. One, 778, came from a fix of ours.

The tester of the core recorded 95 rounds with 60,022 receipts and 2,633 faults. No receipt was lost, and no tally was wrong. The first 54 rounds ran on overloaded cores.

- P61 was broken (754). P8 was missed in ten overloaded rounds, and once under power cuts, with 1.46 s.
- P20 is broken by its letter: `extend` exits with 1, and not 4, while the node lacks its manifest. That has no test.
- P2, P6, P7, P17, P21, P23 and P56 failed only on overloaded cores. Each held on one replay with less load, which does not show the cause.
- Floods, P37 and the figures for size and speed were not checked.

**On the second fixes,** three more testers found 21 faults, ten of them regressions. Their programs were not one build of the merged code: a merge had lost an import, and a pipe hid the failed build. Two of them noticed, and used the authors' builds.
Most finds are repaired, and the testers' cases pass. No independent tester has tried those repairs. Bugs 591, 682, 722, 726, 788 and 789 have what is left.

**A reader** compared each changed test with its old form, and found 56 as strict and nine weaker. Five are restored. These are not:

- Nothing shows that a strict vote ends if T servers never run its board, since it does not (591).
- The case of 774 imitates a folder of 0.4.0, since the tests build only 0.3.0.
- `a_cell_that_the_list_has_emptied_stays_empty` checks `cell`, and no longer `of_row`.
- The mutation `desks-share-a-stub` now breaks two things at once.

Many new unit tests were never run without their fixes. Each moved case had failed before.

**The cost.** 200,000 ballots, three runs each in turn on 32 cores, 79932388 against 4c7c8802: verified 47.0-49.5 s after the cutoff against 47.8-51.6; p99 177-185 ms against 177-188; 694-704 MiB against 697-702.

## Leads

Seen once or twice:

- A removed register starts again on the next proposal, if an approved series remains. An empty round that every body has removed does not abort.
- An approval that was taken back still counts. A later vote on a register that all have removed is accepted.
- After a handover lapses, `status` says that it waits for approvals. A newcomer that was restored before it approved a successor was unready after 30 s.
- Before a successor starts, `propose` and `approve` accept a ballot with a withdrawn candidate.
- A repeated `paper --stub` says HAND OUT for an aborted round, and `look-up --json` says "voted".
- After a change of bodies the pages lose the organiser's translations.
- `submit --url --round` says "try again later" of a removed round.

From reading:

- `signatures.json` is not synced. `join` marks unapproved proposals as removed, so a body that missed a vote may never copy it.
- `propose` in an earlier vote's folder deletes `successor.json` during a change of bodies.
- `A01B02` and `A1B2` pass as two ids. With two issuers, both halves of a code could reach a browser's disk over two visits.
- A server that restarts during an outage between it and its members forgets that they fell silent.

Those about a round's life became bugs 791 to 795, 798 and 808. `signatures.json` is now synced, and has no test of that. `join` marks a proposal as stale, which the board takes back ([726](bugs/bug-726-what-no-proposal-brings-back.md)).
A newcomer that was restored before it approved has lost the round's secret, so it is rightly unready.
