# Bug 170: a second paper after a `drop`, or after the old folders were gone

2027-01-06. Replaced by [nothing-between-boards](../nothing-between-boards.md). The bug is fixed. What is called open below was so then.

**How it showed.** A tester of [bug 154's fix](bug-154-paper-in-a-correction.md) got HAND OUT twice, in two ways. `paper` refused a member whose move could not be made again and advised `drop`, which gave up her mark too.
And with two issuers who had moved or forgotten their old folders, the second could not make its own mark again, and the first knew nothing of it.

**Cause.** `drop` gave up all that an id was owed. The old roll, which names the other issuer's marks, was read from the old folder each time, and the first issuer passed over marks that it could not name.

**Fix.**

- `drop` gives up a mark only if the member has nothing else to give up. Otherwise it says that the mark is still owed.
- A mark that was given up no longer stops the letters, but `paper` still gives that member a ballot only in exchange.
- `propose` and `issuer second` copy the old rolls into the new folder: `propose` only once the organiser has said yes.
- The copy also names the issuer's own changes from after `propose`. If any of those cannot be named, nobody says HAND OUT.
- A dropped mark counts for the same id though the id column has another name.
- If a mark of the other issuer still cannot be named, nobody says HAND OUT. The second issuer makes only the marks that it knows of again. The first marks any member, as it must after losing a folder, and says to check before giving paper.
- With two issuers, silence from the nodes makes the member UNCERTAIN after the letters too.

A second tester found that the first fix missed the issuer's own late changes and the renamed column, and that a declined draft kept the copy.

**Still open.** A correction that was sent, or for which `issuer second` was run, keeps its copy after `forget` in the old folder, even if no body approves it. With the record, that shows who abstained.
`forget` says so, and `forget --everything` in the correction's folder destroys it. The old folder cannot do that itself, since a correction that runs needs the copy. `known_issue_170` shows it.

**Its limits.** After the letters a sole issuer's `paper` did not look for the old marks, which was [bug 183](bug-183-paper-twice-after-the-letters.md).
Running `drop` a second time for one id does give up the mark, and says to take the paper back.

**Tests.** `a_mark_is_given_up_only_by_itself_and_even_then_gives_no_second_paper`, `dropping_one_change_keeps_those_of_the_current_round`, `the_other_issuer_s_marks_are_known_though_the_old_folders_are_gone` and
`neither_issuer_says_hand_out_if_it_cannot_tell_who_has_had_paper` fail without the fix.
`changes_made_after_the_proposal_are_known_though_the_old_folder_is_forgotten`, `a_dropped_mark_gives_no_second_paper_though_the_id_column_is_renamed` and
`a_declined_correction_keeps_no_copy_of_the_old_map` have the second tester's cases. A third found that one nameless addition then withheld everybody's paper. Only revocations and marks do now
(`a_late_member_whom_a_correction_cannot_name…`).

**Cost.** `issuer.secret` grows by 16 bytes a member for each roll of a replaced round, and can name that round's slots until `forget` is run in the new folder too. Giving up a move and a mark takes two `drop`s.
A member whose mark was dropped because it never arrived is still told of an exchange. A correction with two issuers gives no paper while fewer than seven of eleven nodes show the old boards' changes.
