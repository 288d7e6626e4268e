# Bug 392: an unfinished reissue gave a code that another desk had sent

2027-01-08. Replaced by [one desk, one store](../one-desk-one-store.md).

**How it showed.** Desk A's reissue had no certain answer. Desk B reissued for the same member, and sent the code. The member lost it and went back to A, which printed that very code, voided nothing, and exited with 0.

**Cause.** [Bug 391's fix](bug-391-a-second-loss-voids-nothing.md) named a reissue after the code that it voids, so that two desks got one code. A desk that hands over a code which is on the board already leaves no trace.
So A cannot tell whether anybody has seen it. Either a repeat must not give the same code, or two desks must not.

| option | cost |
|---|---|
| No note: every run voids | A crash spends a reissue, and a list's repeat voids letters in the post. |
| A random name in the note | Two desks at once hand over two codes, of which one is void. |
| **A random name, and the slot and version to void** | The slower of two desks is refused, and exits with 3. |

Only one folder now knows the name, so only it can give the code. The note's file name takes in the machine and the path, so a copy of the folder does not find it.
In the case above, A is refused or superseded, shows no code, and exits with 3. Its next run voids B's code.

**What is left.** A backup that holds a note, put back in the same place, repeats a reissue that has since been finished: for an hour, or for a list without limit.
A list that failed for only some members stays unfinished until a run for exactly those members succeeds, so a new loss of all its letters needs `--request`.

**Tests.** `an_unfinished_reissue_never_gives_a_code_that_another_desk_has_handed_over`. `desks_that_add_one_member_at_once_in_two_places_leave_them_one_vote` demanded that both desks show the code, which is this bug's cause.
It now demands that just one does, and that this code votes.
