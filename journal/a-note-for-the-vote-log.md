# A note that vouches for the vote log

2027-01-10. In force.

**The problem.** A vote log that ends in zeros, or is cut short, cannot be told from a shorter one ([bug 1380](bugs/bug-1380-a-short-vote-log-passed-for-sound.md)). Something outside the file must know its length. It must never call a sound log short after a power cut: five such nodes of eleven lose the board for good.

| option | cost | why not |
|---|---|---|
| A second copy of each record in the same file | twice the bytes | Zeros at the end take both. |
| A stored block that is later than the log's last view means loss | none | A node that catches up stores blocks before it votes, and a block's sync runs beside its vote's. After a power cut, sound nodes would look damaged. |
| Synced blocks that are gone mean loss | none | Operators may delete `data`, and one flipped bit there would cost the node its journal. It also misses damage to the log alone. |
| A length that is synced after each record | two syncs in a row for each vote | On a slow disk, syncs are most of a view. |
| **A count that is written after each sync, and not synced** | 40 bytes to the page cache | Chosen. After a crash of the process it is exact. After a power cut it is too low or torn, and both are safe. |

These were weighed by reading. Only the last was built. On disks that lose or tear unsynced writes, eleven nodes then went through 339 power cuts, 28 of them of all at once, and none took its journal for lost.

**A count, and not a length,** since each start begins a new file. Numbers that run on across files also show a log that was removed, and a journal folder that was put back beside newer blocks.

**Where the number goes.** We first meant to put it behind a record's content. Release 0.6.0 would then call every log damaged, and bodies that went back to it together would lose their board. So it is written as the removal of a section that no view can have, which that release passes over. A log without numbers is believed as before.

**Where the note goes.** In the file that has the blocks' synced length. It may be on another disk than the journal, and it needs no new room on a full one.
