# Bug 64: a correction undoes every revocation, paper mark and addition

2027-01-06. Replaced by [nothing-between-boards](../nothing-between-boards.md).

**How it showed.** After a corrected title, a member with a paper ballot and a revoked one both voted, and an added one could not. A reviewer of the plan and the
issuers' work found it.

**The cause.** The changes were only on the old round's board, which the bodies' approval removes.

**The fix** has three parts.

- **The issuer notes each change** by member's id before it is sent (`cli/issuer/history.rs`). `propose` lists those that the correction lacks, and each issuer's `invite` refuses
  until they are made again, are in the list, or are given up with `parmix issuer drop`. Until then `reissue` refuses those members, and a mark that is made again does not say HAND
  OUT. A correction from a new folder reads the old folders, and reads them again later.
- **The nodes keep the old board's changes,** as their issuers signed them, when they remove a round (`server/folder/replaced.rs`, spec 3.16). Before a correction's first letters
  each issuer matches them against its notes (`cli/issuer/old_boards.rs`). No node can make one up. None can be hidden either: a node gives those of every block that it stored,
  only once it has stopped that board, and so many must answer that an honest one is in every quorum. A revocation or mark that nobody noted is owed by the member's id, like any
  other. An addition does not say for whom it was, so it stops the letters until the copy that made it is named.
- **A replaced round takes no more changes.** The bodies' approval removes one that has not opened. One that has goes on, so every command that changes its roll first asks whether a
  correction has started, and stops if T+1 servers say so. A tester had used such a round to revoke members after the new letters, and to undo changes that had been made again. The
  latter also passed because an old change was compared only with the new list, and not with the new board.

**The wrong turn.** At first the notes were the only record, checked by comparing their number with the old board's while that ran. Four testers in turn got changes past it: from a
copy of the folder that nobody named, after the proposal, while the nodes were out of reach, by the second issuer, behind an addition that never arrived, and in a folder that was moved
after `invite --unapproved`. Three repairs of the count each caused a new fault. A count cannot tell which changes it stands for, and was taken before the board was final. `propose`
still makes that comparison, as an early warning, and nothing rests on it.

**A later tester's finds.** Each rule refuses where it cannot know.

- The list that `propose` printed went out of date, and following it undid later changes. A member's last change, if it undid an earlier one, is now undone in another round only
  after `parmix issuer drop`.
- Silence passed for "no correction has started", so 3 s without a line gave a second vote on paper. T+1 servers that run the round must now say that they know of none.
- With leading zeros lost, a late member got two votes and a marked one a second paper. `add` refuses an owed id while the round has another spelling of it, and `paper` knows both.
- One liar stopped the letters by listing a reissue, or an addition that had only asked whose a slot is. The issuer now leaves out reissues itself, and a second addition to a slot that
  it has certainly filled, unless T+1 nodes list that.
- Two folders' changes were taken in the order of the folders. The slots now give the order: each is added before it is revoked, and a member gets another only after that.
- `finish` passed in silence if the nodes did not show the old boards in 5 s. In a correction it now waits 20 s, and exits with 4 unless `--without-changes` is given.

The next tester found three faults in those rules.

- `paper 7` withheld the paper because 007 had had one, though both were members. A mark now counts for another spelling only if its own id has no slot in the round.
- Making an outdated move again gave a revoked member a vote: its first half passed for the revocation. Such a revocation now takes a `drop` before any addition, even once it is made again.
- An aborted correction's revocation of a moved member passed for half of a move, and was not owed. One that no addition followed is now owed in every other round. If it was half of a move, it takes a `drop`.

**A round that is kept.** An open round goes on beside its correction, and the bodies may abort either. If they aborted the correction, the old round lacked what had been changed there, and a revoked member voted.
Now **neither takes a change while both can be kept.** Each node lists, for a correction, the earlier rounds that it still runs and has not seen closed (`rivals`, spec 3.16). A command changes a correction's roll only once seven of eleven
list none, so that the rest are no quorum, even with three liars. For any other round it takes the word of T+1 servers that this is no correction. So every confirmed change is on the board of each round that can still take ballots.

Sending each change to both boards was rejected. The two have other keys, slots and codes, so a late member would need two letters, and one board can refuse what the other has taken.

A round that has closed stops no change, since it could take none and may be past aborting. If that one is kept all the same, its commands and `finish` name the correction's changes, which they find through
`corrected-by-ROUND` in the old folder. They do the same if an old round comes back to life. That takes liars, nodes that have removed it, and others whose operators approve it only after its correction, all at once.

**7 and 007.** `paper 7` withheld the paper if 007 had had one and was not in the correction. Each change now notes any other spelling of its id that has a slot in the same round. Two such ids are two members,
unless one of them ended revoked, which is how an id is mended. Where nothing tells, the line names the other id, and says what to do in either case. [Bug 154](bug-154-paper-in-a-correction.md) has two more faults of `paper`.
[Bug 169](bug-169-a-drop-in-an-aborted-correction.md) narrows how long a `drop` holds. A rival that never started is [bug 171](bug-171-a-round-that-never-started.md), which is open.

**Its limits.** `--without-changes` waives the check. An id that changes otherwise than by leading zeros is only named, for the organiser to check. A change to an open round
that is on its way while the correction starts and gets its letters is found only later: by the correction's next command if its folder is known, and by `finish`, which then exits with 3.
`finish` sees only the changes of the issuer who runs it. T liars and one server that has yet to start the correction can hide it from a desk that reaches no other.
A second issuer whose folder shows no earlier round cannot tell that `invite --unapproved` is for a correction, and is told to
run `invite` again.

**Tests.** `guides/corrections.rs` has one for each find. Those for the second part begin with `a_mark_from_an_unnamed_copy_after_the_proposal_stops_the_letters`, which was
expected to fail. The script passes, with and without a new folder.
`each_person_has_one_vote_whichever_of_an_open_round_and_its_correction_is_kept` plays random commands around three corrections of an open round, of which the bodies keep now one and now the other.
The test that showed the kept round's fault needed a change in the correction. It now sees each kind refused there, and revokes in the round that is kept.

**The cost.** A correction's letters wait until it has started, seven of eleven nodes have answered, and the changes are made again. `--unapproved` alone no longer writes them. A second
issuer needs those seven answers in any round. Removing a round reads its blocks once, and leaves a file of about 80 bytes a change. With more than 262,144 changes a node keeps none, and
the check must be waived. `issuer.secret` holds the ids of changed members in clear. The federation's folder notes where each round's folder was. An open round takes no changes from the start of its
correction, unless that is aborted. The correction takes none until the open round is aborted, closed or removed, so until the bodies act nobody can be revoked or given a new code, and letters that wait for a change wait too.
A change waits until T+1 servers have listed their rounds, and in a correction seven of eleven nodes. Undoing a move or a reinstatement of a replaced round takes a `drop` first. There is one new request, one new
command, and two options to find or do without an old folder.

A last tester found that in a chain of corrections, half a move that was made in the middle one took two `drop`s, though the first said that it was given up. `drop` now spares only a revocation
of its own round. `tests/cases/*/bug_64_one_drop_gives_up_half_a_move.py` failed before that.
