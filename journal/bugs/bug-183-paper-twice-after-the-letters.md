# Bug 183: a second paper after `invite`, once an aborted round's folder was forgotten

2027-01-07. Replaced by [nothing-between-boards](../nothing-between-boards.md). The bug is fixed. What is called open below was so then.

**How it showed.** A tester of the operator's tools gave a member paper, had the round aborted, and ran `forget` to be rid of the letters. That destroyed `issuer.secret` too, so the correction took `--without-changes`.
Its `invite` passed without a warning, and `paper` then said HAND OUT for the same member. Before `invite` it had said that it could not tell who had had paper.

**Cause.** [Bug 170](bug-170-paper-twice-after-a-drop.md) left a shortcut: after the letters a sole issuer's `paper` did not read the old boards. But `invite` passes though it cannot name the changes of a key that is lost,
and with `--without-changes` though it could not read them at all. And `forget` took an aborted round for a vote that is over.

**Fix.**

- In a correction, `paper` always reads the old boards. A note from `invite` of what it could not name would have been cheaper, but would be missing where the nodes had been silent.
- `invite` warns if the old boards have revocations or marks that it cannot name.
- Before `forget` destroys `issuer.secret` in a folder that has no counted result, it says that a correction needs the file, and to answer no. It does not go by the folder's notes, since another desk may have made the changes.

**Its limits.** An organiser who answers yes all the same loses the file. `invite` warns only the first time, and not of a lost key's additions alone, which it cannot tell from reissues.

**Tests.** `a_sole_issuer_who_cannot_tell_who_has_had_paper_says_so_after_the_letters_too` and `forget_says_that_a_correction_needs_an_aborted_round_s_secret` fail without the fix.

**Cost.** In a correction a sole issuer's `paper` needs seven of eleven nodes to show the old boards' changes, after the letters too. If they have kept none, as with over 262,144, it marks nobody.
A correction with a revocation or mark that cannot be named never says HAND OUT. It marks the member, and says what to check.

## Too few nodes tell of the mark

**How it showed.** A tester of this fix had three servers answer with no changes, beside one honest node that had never approved the old round, or had been restored. `paper` said HAND OUT again for five to eight of eight members,
although `invite` had warned in that folder. Two restored nodes of five did the same with no liar.

**Cause.** The first seven answers of eleven ensure one honest teller at best. A change whose key is lost cannot be checked, so it counts only with T+1 tellers. It was dropped in silence, and each run judged afresh.

**Fix.**

- A revocation or mark that counts and cannot be named is noted in `issuer.secret`. Later runs take it as told by T+1 nodes, and still try to name it, so a folder or a list that turns up brings HAND OUT back.
- While a revocation or mark has 1 to T tellers, the remaining nodes get 3 s more. After that it is dropped as before, or one liar could stop every HAND OUT.
- Tellers are counted for each round. One liar could list a true revocation under a round of its own making, and so stop every HAND OUT. The note would have made that last.

**Tests.** `a_mark_that_could_not_be_named_is_remembered_when_too_few_nodes_tell_of_it`, `a_liar_who_lists_true_changes_under_another_round_keeps_nobody_from_a_paper_ballot`,
and for the wait a case with real processes.

**Cost.** One liar beside a silent node can add 3 s to each command that reads the old boards. A tester of the repair found worse, which is open and has no test: liars who answer with 32 MB of made-up marks
make each `paper` in a correction take 30 to 40 s, probably for checking their signatures. It still says HAND OUT. Up to eleven answers are held in memory, where seven were. Older versions call an `issuer.secret` with the new note damaged.

**What remains.** If no run from this folder has heard T+1 tellers in time, `paper` still says HAND OUT, and nothing warns: `known_issue_183`. Another copy of the folder lacks the note until it has heard them itself.
Counting answers cannot mend that. T tellers beside silent nodes look just like T liars who have made a mark up, and if no node that answers has the old round, nothing shows the mark at all.

Two things were not tried, for lack of time before the release. The old round's issuing keys could be taken from its proposal and noted, so that a signature would make one teller enough.
And a node that lacks the old round could say so and not be counted, which would let liars stop `paper` by keeping silent.
