# Independent tests of 0.4.0, and of the first fixes after it

2027-01-09. In force.

## Three testers of 0.4.0

They found 34 bugs that were on no list, 687 to 720: nine in the core, 14 in the clients and 11 in the operator's tools. None lost a receipted ballot or changed a count. 687 and 688 lost a finished vote's record, 690 left one with no result and no abort, and 708 voided every letter.
Each stopped by choice after 25 to 50 minutes.

The tester of the core recorded 68 rounds under faults, with 43,355 receipts, and held them against the promises: no receipt was lost, no change undone, and no result wrong.
P8 was missed in 22 rounds, and P17 and P56 in one each, on a host whose load reached 195. Two that were replayed alone passed, so the bounds on delay have no verdict. `fetch` once exited with 4, which was not traced. Most of P101 to P449 were not judged.

## Testers of the fixes

Each batch of fixes went to a new tester, and **every batch had a hole or a regression,** though each had passed its first cases. The bugs' entries have them. Three kinds recurred:

- A rule that guarded one way in, while others stayed open: the probe of 680, the listener of 696, the desk of 588.
- A mend that accepted more input, and so took a stranger's or a stale row for a correction: 648.
- A new reading of marks that 0.4.0 had left with another meaning: 582, 667, 687. Only folders that the old programs had really made showed these.

Five cases had been deleted for lower tests that showed less. The testers noticed, and they are back.

The outside check needs two changes before it is run again. Its desk must name its vote with `--round`, or it counts the new question as a breach of P64. Its late members need `--unusual-id`, or none is added.
With the fixes, `pending-removed` on seed 876043 and `declined` broke only that P64, and `votes-removed` missed only P8, at a load of 80.

## Leads that nobody has followed

From reading:

- Restores in turn during one long vote of a meeting could leave fewer than T + 1 secrets, since no backup holds them.
- A server that was down keeps stale prekeys, which count for the next series.
- `has_moved` trusts an unapproved proposal, so the organiser alone might stop a restored node's register that has not begun.
- A node that is starting answers as for a removed round, so a desk might call a vote removed after all nodes restart.
- A strict round that is proposed while a server has no key may never open, while `status` blames an approval.
- The console's turnout calls an aborted vote "closed". A page that still sends to a removed round may never reach the next vote.

Four of these were judged by reading. Restores in one vote take M − T lost disks, and are now a stated limit. A stale prekey counts its server as down, which it is, and one that is back refuses a call that takes a lost key ([710](bugs/bug-710-after-restores-in-a-meeting-the-chairs.md)).
What `has_moved` lets an organiser do is in the threat model, and an approval by the register's id now outweighs it. A strict round with too few keys is refused as a proposal.

Seen once:

- After an `invite` that met a full disk, `forget` destroys `letters.secret`, though no letter was written.
- Rewriting the waiting letters blanks the address of a member whose row has left the list, and drops first codes in a copy without `letters.secret`.
- After a rerun, the second issuer's `finish` reports the aborted round.
- `restore` leaves a damaged `federation.json` that still parses.
- `MO315`, with a letter O, is added beside `M0315`. The formats `##/####` and `0,000` are read as the plain number. A code inside `{% raw %}` passes a letter's check.

Not played: a lying leader on a register's own chain, false successions, true power cuts in a meeting, a mix of 0.4.0 and newer nodes, HTTP/2 in an outage, and the package under systemd.

## Two expected failures that held by chance

On 32 cores the cases of 683 and 684 did not show their bugs, which would have failed CI. In 683 the round finished before the liar spoke, so three servers now verify nothing, which keeps it on the board.
In 684 the servers gave their word, and by luck no ballot was lost, so the case now forbids the word itself too. Both keep their old promises, and each then showed its bug in four runs of four.

Two other cases broke in the same second, since a node did not start. A node has about 185 threads on 32 cores, and 32 cases side by side had 27,000 of the kernel's 32,768 process ids. Other work ran beside them, so that is the likely cause.
The lighter cases now run on groups of four cores.

A last tester took the repairs, and found two more regressions and three holes. Three of the five are mended, and nobody independent has tried those mends. It also saw once that `revoke --list` took a page's footer, `1,Seite`, in the middle of a list for member 1.
