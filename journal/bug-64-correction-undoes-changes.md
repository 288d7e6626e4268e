# Bug 64: a correction undoes every revocation, paper mark and addition

2027-01-06. In force. Fixed, but for changes made in a copy of the folder that nobody names.

**How it showed.** After a corrected title, a member with a paper ballot and a revoked one both voted, and an added one could not. A reviewer of the plan and the
issuers' work found it.

**The cause.** The changes were only on the old round's board, which the bodies' approval removes.

**The fix.** Each change is noted by member's id before it is sent (`cli/issuer/history.rs`). `propose` lists those that the correction lacks, and each issuer's
`invite` refuses until they are made again, are in the list, or are given up with `parmix issuer drop`. A mark that is made again does not say HAND OUT. A correction
from a new folder reads the old folders, and reads them again later. While the old board runs, `propose` compares its count of changes with the notes. A tester of
the fix found nine ways round it, which are mended but for the rest of one: a drop that took more than it said, the wrong round for the second issuer, a deleted
draft, a late mark, another column of ids, a new second issuer, a second desk, letters that the second had forgotten, and letters made before the approval. What
remains is a change from a copy of the folder that the count misses, because it comes after the proposal, the nodes are out of reach, or it is the second issuer's
and that keeps its folder. The guide says to make changes from one copy. An id that changes otherwise than by leading zeros is only named, for the organiser to
check.

A second tester found three faults in those repairs. An old folder that could not be read stopped every command of a round that had its letters: the issuer's commands
now warn. A change that got no answer and never reached the board made up for a copy's change in the count: it now counts only if the slot shows it. With an
`issuer.secret` from before the letters, `invite` said that sound letters did not work: it now asks the federation's folder, and tells the second issuer, who has none,
what to check.

A third tester found that two of these went too far, and each let a revoked member vote. `invite` went on without an unreadable folder, and now stops again. An
unanswered addition never counted, and the advice to run it again undid a later revocation. That is undone: it counts if its slot is filled. So one more case remains
open: an addition that never arrived hides a copy's addition to the same slot.

A fourth tester found that this change had also begun to count an unanswered revocation of a member who then voted, which hid a copy's revocation. That is undone, and
with two issuers such a case needs `--without-changes`. Two more of that tester's finds are open, and have no test of their own. After `invite --unapproved`, an old
folder that is moved away draws only a warning. And while a correction still owes a member's revocation, `reissue` gives that member a code that works until it is made.

**Tests.** `a_corrected_round_gets_no_letters_until_each_change_is_made_again_listed_or_dropped` and `a_correction_from_a_new_folder_takes_over_both_issuers_changes`
failed before the fix, and `guides/corrections.rs` has a test for each of the testers' finds. The script passes, with and without a new folder.
`known_issue_64_a_mark_from_an_unnamed_copy_after_the_proposal_stops_the_letters` is expected to fail.

**The cost.** Letters wait until the corrected round has started and the changes are made again. `issuer.secret` holds the ids of changed members in clear. The
federation's folder notes where each round's folder was. A node's status has a new field, `roll_changes`. There is one new command, and two options to find or do
without an old folder.
