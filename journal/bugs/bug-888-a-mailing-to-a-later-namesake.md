# Bug 888: a mailing sends the code of a later namesake's slot

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**Found** by reading, while closing [bug 722](bug-722-two-desks-two-spellings.md), and then shown with real processes. Two desks add one person in two spellings, and the later gets no answer. Nobody revokes it.
If a new export of the members' list has the later spelling, `parmix mail` sent that slot's code, and the person had two.

**Cause.** A mailing took its codes from the register's changes, and compared no ids. The rule of `later_namesakes.rs` guarded only changes.

**Fix.** Mail now goes through that rule. The register's changes, which a mailing has anyway, show which listed members have nothing but an addition. Only those that this desk did not add are compared.
A mailing or a reminder skips a later namesake, warns, and names them in its file of the unreached. A resend, by command or in the console, is refused. Letters for the post come only from those two, so none is written.
The suspects are gathered before the first mail. Comparing them chunk by chunk would read the whole list again for each chunk.

**A sibling,** found by reading: any entry in `amendments.json` vouched for a slot, even a change of address in the console. That is the clerk's natural next step when no mail has come. Now only an addition on file vouches, for `reissue`, `move` and `paper` too.

**Test.** `mended/bug_888_*` tries a mailing, a reminder, both resends and the post. It also checks that the earlier namesake, and a member added after a revoked slip, get their mail.
Its first draft listed both spellings, which the check of the list refuses by itself.

**Cost.** If the roll has late members, a mailing reads the list once more. If there are suspects, it reads it a further time, fetches the register's changes again, and asks once about each namesake that it finds. None of that was timed on a long list.
A confirmed other person gets mail only from the desk that added them. If the console of 0.4.0 added them, it filed no row, so they may have to be revoked and added again.

**Not tried.** An `add --list` at another desk may file a row for a slot that is there already, and so vouch for it. A mark of the confirmation in the request's id would end all such guessing, and is a change of format.

**A tester of the fix** saw a mailing leave out a true second person and exit with 0, so that a script saw success. It now exits with 3, as for a member with no row (`mended/bug_888_a_mailing_that_leaves_…`). The JSON has no count of them. The same tester found [bug 892](bug-892-a-revoked-slip-hides-a-namesake.md).
