# Bug 757: after a restore, a reissue gave the lost code again

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md). The bug is fixed. What is called open below was so then.

**Found** by reading: [bug 392](bug-392-a-code-that-two-desks-gave.md) left it open. A backup is taken while a reissue is unfinished. The reissue is finished, its letter is lost, and the backup is put back in place. The next reissue voids nothing, and prints the lost code.

**Cause.** The note of an unfinished reissue was tied to the machine and the path, which a restore keeps.

**Fix.** The note ends with the time at which its own file was made, or with its inode where the file system keeps no such time. A restored file has another, and is ignored. A longer or shorter life for notes could not tell the two cases apart.

**Tests.** `a_note_that_a_backup_brings_back_repeats_no_reissue`, and a case in `tests/cases`.

**Cost.** After a restore, repeating a list that really was unfinished voids the codes that it had given. A snapshot of the whole file system still brings a note back.
A list that failed for some members still gives THE SAME codes until it succeeds, and says so, as the guide promises. Nothing in the command tells a repeat from a new loss of all its letters, so that takes `--request`.
The case `bug_757_a_list_*` shows that, and is expected to fail.

**Tried for the list:** to call a reissue finished if its only failures are members who have voted. The case then passed. But the plain repeat, after exit code 3, voided a letter that was in the post, which the guide promises that it never does. Both were run, and the change was dropped.
The two histories have the same commands, folder and board, so no rule can serve both. Refusing the second run would show no lost code, but it breaks the same promise, and strands a clerk whose first output is gone.
