# Bug 1693: a newcomer inherited the last holder's mailbox, or their mark for paper

2027-01-10. In force. Fixed.

**Found** by a tester of the desk's repairs. An import and an amendment gave a leaver's id the newcomer's name, and `add` then kept the mailbox that the leaver had given the desk. She voted with his code. 0.6.0 held.

**Cause.** Only `add` noticed that an id passed, and only if the name changed in that very step.

**Fix.** [Every change of a row now goes through one function](../one-way-to-change-a-row.md), which keeps the last row under each former name. An addition makes a conflict of each address that its own row leaves empty. The check for paper looks at the holder who last got the vote.

**Cost.** A member who has married, is revoked by mistake, and is added by her id alone has a conflict to settle.

**Tests.** Two cases `bug_1693_*`, and the property `an_id_that_passes_in_any_way_takes_no_mailbox_along_and_forgets_no_row`.
