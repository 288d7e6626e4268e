# Bug 1380: a vote log that had lost its last records passed for sound

2027-01-10. In force. Fixed in part.

This is bug 1404 too, in which only the last record is damaged.

**Found** by a tester of suspected losses. With zeros in place of a leader's latest records, it voted for a second block in the same view. With that damage on five disks of eleven, a member got two receipts, and the first ballot was not counted.

**Cause.** The log is filled with zeros in advance, and its last record may be torn. So a log that has lost records looks like one that never had them. A log that was removed passed for an empty one, too.

**Fix.** Records are numbered, and `data/board/synced` notes the last number that was synced. A log that ends before it counts as lost, so the node rejoins as a restored one. [The decision](../a-note-for-the-vote-log.md) has the other options.
`lost-journal`, on which `extend` relies, is now written for such a log too. It used to go by the mark alone.

**Cost.** One write of 40 bytes after each sync of the log, and no further sync.

**Tests.** `engine/vote_count.rs` in `parmix-board`, and `tests/cases/*/bug_1380_*`.

**What is left.** The note is not synced, so after a power cut it may be as old as the kernel's write-back, about 30 s. Damage to just those records is then noticed only if a peer remembers the vote. A disk that goes back as a whole takes the note with it.

**Still open on 2027-01-10.** A disk that drops synced writes at a power cut can shorten a node's vote log unnoticed. **No test shows it.** None has been written yet.
