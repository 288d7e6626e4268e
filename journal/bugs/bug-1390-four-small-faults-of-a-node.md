# Bug 1390: four small faults of a node

2027-01-10. In force. Fixed.

**Found** by testers of the operator's tools and of suspected losses.

- `extend` called a new cutoff certain for a round whose register had a successor. It now asks. We first made such a round count as dead for every command, but a restored node knows of a successor before it has replayed the seal, and could have stopped `finish`.
- A register that the operator had removed ran again at the organiser's next proposal, since taking it back for reading erased the removal. A mark `left` now keeps the node out until its operator approves something there.
- If the disk was full at the seal, the note of who was about to vote stayed for good. It is now deleted if it cannot be overwritten, and again when the key is retired.
- A pipe for `--events` that nobody read hung the node. It now waits a second, and then drops events until they are read. A queue would have lost the last events of a node that is killed, which a rehearsal's judge needs.

**Cost.** None.

**Tests.** `tests/cases/*/bug_1390_*`.
