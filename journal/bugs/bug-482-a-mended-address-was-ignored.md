# Bug 482: a new code went to an address that had been mended

2027-01-08. In force.

**How it showed.** A late member was added with a mistyped address. We mended the row and added them again, and later put them in the list with the right address. After each reissue, `parmix mail` sent the new code to the wrong mailbox.
The same befell a listed member who had been revoked and added again.

**Cause.** `amendments.json` kept an addition's first row for good, so that a repeat would not undo a clerk's change, and it always went before the list.

**Fix.** No fixed order of the three sources is right: with the list first, a member who is added again at a new address is written to at the old one. So the latest change holds.
An amended cell remembers what the list had then, and what the last addition gave. If either says something else now, that is the later word. This costs an amendment one reading of the list, as far as that member.

**Test.** `mail_follows_the_latest_mend_of_an_added_member_s_address`.
