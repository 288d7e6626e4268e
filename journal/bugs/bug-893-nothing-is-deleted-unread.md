# Bug 893: nothing is deleted because it could not be read

2027-01-10. In force.

A `.DS_Store` in `journal/board/votes` made a node delete its sound journal. On three of five nodes that lost the board.

**Two causes.** The consensus library calls a whole folder corrupt for one name that it does not know. And we listed the errors that are *not* damage, and deleted the journal on every other. That list had been lengthened before, each time after a loss.

| option | why not, or why |
|---|---|
| Add `PartitionCorrupt` to the list | The node would stop for a stray file, and the next unknown error would delete again |
| Move strays away at the start | It touches files that are not ours, and a NAS makes `@eaDir` again at any moment, also between the move and the listing |
| **List the folder ourselves, and list the errors that *are* damage** | Chosen. `engine/vote_files.rs` takes only names of 16 hexadecimal digits. Any error that is not a wrong checksum, header or encoding stops the register, which starts again in 2 s |

Even a damaged journal is now renamed to `votes.damaged-N` and not deleted. It is a few files of some kB. Our own listing also gives the system's error, so the probe that guessed whether a failed listing meant a shortage of descriptors is gone.

**The same kind elsewhere.** We read every place where a node lists a folder, and then put a file and a folder into every folder of five nodes in mid-vote.

| place | before | now |
|---|---|---|
| `data/blobs` | Any unknown file was deleted, and an unknown folder kept the round from starting | Only our own drafts are deleted |
| one-time keys | A stray folder made each tidying fail, so no new key was made | Folders are passed over |
| a round's or a register's `secrets` | A stray folder made the destruction of the secret fail, or look unfinished | The same. A stray *file* there is still destroyed, since it may be a copy of the secret |

The test `a_read_that_fails_with_no_cause_is_no_sign_of_a_corrupt_journal` became `only_wrong_bytes_are_a_sign_of_a_corrupt_journal`, which keeps both of its assertions.

**What stays.** The library reports a header of an unknown layout as corruption, so a journal of a later library would be set aside, not refused.
