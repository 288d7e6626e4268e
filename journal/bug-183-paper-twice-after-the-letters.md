# Bug 183: a second paper after `invite`, once an aborted round's folder was forgotten

2027-01-07. In force. Fixed.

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
