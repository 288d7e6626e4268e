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

**Looked at again. No fix is possible on the node.** A disk that drops synced writes leaves it exactly as it was a little earlier, when it had not voted. Syncing the note would not help, since the same disk drops that too. Only peers can know more. They do send a node its latest vote at each start, and it stays silent if its log lacks that. To do without a peer that remembers, every node would have to rejoin as a restored one after each power cut, and five such nodes lose the board for good. That trades a fault that takes five lying disks for one that takes a single cut of power.

**No test shows it.** It takes a disk that breaks its word.
