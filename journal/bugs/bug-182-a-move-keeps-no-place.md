# Bug 182: `revoke --to` kept no place

2027-01-07. Replaced by [a desk with no memory](../a-desk-with-no-memory.md). The bug is fixed. What is called open below was so then.

**How it showed.** North had one late place. Two commands each revoked a member with `--to North`, and the second member could then not be added there.
A new late member could take the place too. This was left of [bug 72](bug-72-slips-in-adding.md). A tester of the operator's tools found it.

**The cause.** The check counted only the members of its own command, and left no note.

**The fix.** Before it revokes, the command notes in `issuer.secret` where each member is moving. Later moves count those places as taken, and the first issuer's `add` gives
them to nobody else. A place is free again once its member is added anywhere, is revoked without `--to`, or has a revocation refused.
No particular slot is set aside, since that would pass for an addition that may yet take effect.

**Tests.** `a_move_keeps_its_places_until_they_are_taken_or_given_up` failed before the fix.

**A gap.** A tester of the fix had the look-up of a free slot fail in a list's `add`, so that the next member got a later slot. `add` then took every slot after the gap for free, and gave a kept place away.
It now counts only the slots that are not set aside. The case `bug_182_a_gap_gives_away_no_kept_place` failed before that.

**Still open.** The same tester found that a correction forgets the kept places. The notes belong to one round's slots, and the history that a correction takes over has the revocation without its target.
Carrying it over would change the history's format, which was not tried so close to a release. In the correction, revoke the member again with `--to` before adding anyone else.
`known_issue_182_a_move_keeps_its_place_through_a_correction` shows the bug, and `a_move_that_is_begun_again_in_a_correction_keeps_its_place` the remedy.

**The cost.** Two new kinds of note, so older builds call the file damaged after a move. A move that is never finished holds its place, and the refusal says how to free it.
Another copy of the folder does not know of the places.
